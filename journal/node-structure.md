# Coroutines over a host, instead of effect-returning state machines

## Problem

The simulator must run production code on a fake clock, network and disk, and a step should read
from top to bottom.

## Options

1. Each node is a pure state machine that takes an event and returns effects. A step has six
   phases, each with timeouts, retries and cancellation, so it becomes an explicit continuation spread
   over handlers. The asyncio shell that interprets the effects stays outside the simulator.
2. Decisions are pure functions and classes. Sequencing is ordinary coroutines, which reach the
   machine only through a `Host`. The simulator supplies a virtual-time event loop and a fake host.

Chosen: 2. Option 1 was not built, so there are no numbers for it. With 2 the simulator also covers
`Connection`, the frame parser, cancellation and task groups, where the first bug that it found was
(an eviction that surfaced as an `ExceptionGroup`). The cost is a rule that no type checker
enforces: node code must not use sockets, threads, the wall clock or global randomness directly. The
simulator's replay test catches a violation as a run that differs from its own seed.

## Threads

All blocking work first went through the thread pool. For small stages the hand-over costs as much as
the arithmetic, so `transport/inline.py` runs them on the event loop. Real-size stages use threads.
