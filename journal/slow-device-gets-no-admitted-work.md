# A very slow device contributed to no step

Found in the harness, by the model that examined [late challenges](shadow-challenges-gave-failures.md).

**Symptom.** An honest worker took 0.5 s longer for each task than its peers, and contributed to none of 260 steps. With 0.1 s, it did contribute.

**Cause.** There were three.

1. It missed the deadline of each shadow share's challenge, so no share passed, and it was not eligible for the periodic selection.
2. That selection allowed for a worker's link, but not for its device. Peers took over each share.
3. A shadow share, an audit or a regular share just before the selection left it busy, or in need of another retest.

**Fix.** A device is slow if a hand-off or an upload takes it over 0.125 s and twice its peers' time.

1. Without an open strike, it counts as busy until its shadow share's verdict. Peers still audit the payload if the answer takes two attempts.
2. In the periodic selection it gets one microbatch, and an allowance for the sum of its delays. In a run of N workers, each earns 1 / N seconds a second, from 0.
   A hostile tenth therefore gets at most a tenth of the time. One allowance is at most 1.5 times what the worker's transfers leave of their limit,
   plus 8 or 32 times the peers' time for the four requests. After an allowance that was too small, the next waits until that maximum is earned.
3. If peers have had to take over its tasks, it is left idle before the selection, for twice the attempts of its last shadow share and at most 128.

On real processes, that worker contributed to one of 300 steps, and before the fix to none. That step took 1.9 s of the run's 55 s.

**Rejected.** A fixed allowance in each period. The delays of attackers at different stages add up along one path, which would exceed a fifth of the goodput if steps are short.
Without the third part, the worker was selected regularly at attempt 224, was late, and missed the period.

**Cost.** Steps wait for slow devices, and attackers that imitate one can add that tenth to their other delays. Such an attacker's shadow shares also pause for up to 128 attempts
of each period, in which it has no admitted work either. If steps are short or workers many, a slow device contributes only once in several periods. A verifier's restart resets the balances.

**One strike still starved it.** An independent model tester gave such a device one transient fault, and it contributed to none of 520 steps. The challenge kept its deadline
while a consecutive strike was open, which only a passed share closes. It now keeps it only while the worker is a suspect, which ends by itself.
`test_p5_slow_device_contributes_after_one_strike` shows that.

**What remains.** A device whose share exceeds the largest allowance still contributes to no step. With small stages and the default timeout, that is about 1 s for each task.
As for [slow links](slow-workers-got-no-work.md), any limit on the wait starves some worker, and without one a worker chooses the length of a stall.

**Tests.** `test_p5_worker_with_a_slow_device_contributes_in_a_period[slowest_device]`, and `tests/verifier/test_device_budget.py`.
Its `device_beyond_the_allowance` is expected to fail.
