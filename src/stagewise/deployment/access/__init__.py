"""Keys, bundles and invitations."""
