"""One attempt at one stage: the flow, the uploads and their audits."""
