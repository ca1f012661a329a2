"""Spreads a worker's uplink over several TCP connections, if packet loss limits a single one.

Without BBR, 0.1% loss limits a connection to about 64 KB for each round trip. A listener that sees
loss sends `STRIPE_OFFER`. A worker without BBR then opens further connections, the *stripes*, and
cuts its frames into numbered segments. The receiver restores their order, so the users of the
*primary* `Connection` see no difference. See journal/striping.md.
"""
