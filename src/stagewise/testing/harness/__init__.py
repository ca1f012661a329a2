"""A closed-loop harness: the production executor, codecs, optimizer and detector, no network."""
