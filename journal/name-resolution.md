# One dead name stalled the whole run

**Problem.** With one verifier's name timing out after 10 s, a restarted healthy verifier stayed unreachable, and
`status` blamed it. Health checks abandon a dial after about a second and dial again, but `getaddrinfo` cannot be cancelled.
The abandoned lookups filled the event loop's thread pool, and every other name queued behind them. `asyncio.run` also
waits for its pool, so a command could not exit before the dead lookup ended.

| Option | Result |
|---|---|
| A larger pool | Rejected. Lookups arrive faster than they end, so any size fills with enough dead names. |
| c-ares | Rejected. It ignores `nsswitch.conf`, so names from mDNS or a VPN would stop working. |
| One lookup for each name, on its own daemon thread | Isolates the names. But if an answer takes longer than a dial's timeout, it can arrive while no dial waits. |
| **That, and the last answer after 0.1 s** | Chosen. A slow or unreachable nameserver costs a known name 0.1 s. |

An outdated address is harmless, because the certificate identifies the peer, and each dial still starts a lookup, so
the next one has the new address. A name that no longer exists loses its last answer. etcd's client uses the same lookups.

**Measured** once, on three busy cores, with lookups of the dead name failing after 10 s: ten more steps committed 12 s after
the restart of a healthy verifier, and 10 s after that of the coordinator. Both include the start of the process.

**Address families.** The listener chose its family from a colon in the host, so a name with only an IPv6 address was refused.
It now binds every local address of the name, and `[::]` serves both families. A name whose IPv4 address is not local is
still refused: behind a router, binding only its IPv6 address would silently exclude the volunteers without IPv6.

**Tests.** `tests/transport/test_name_resolution.py` and `tests/deployment/test_listening.py`.
