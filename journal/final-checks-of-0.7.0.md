# Final checks of release 0.7.0

## Questions for many machines

One machine with 32 cores runs 480 workers at a sixteenth of their speed, and cannot separate the system's waits from waits for a core.

1. With 128 workers a stage, how long does a restart of all workers stall the run, now that downloads are served in order? It was 445 s.
2. With 16 × 30 workers, attackers, operators' commands, declared outages and a standby that leads, does the record of requests and replies keep every promise?
