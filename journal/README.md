# Journal

One entry for each design decision or fault: the problem, the options with their numbers, and what failed.
An entry describes the code of its time, and the [manual](../README.md#documentation) describes today's.
Under each topic, the entries since release 0.6.0 come first. A *superseded* entry is about a mechanism that has been replaced. Its attack or fault may still be worth a test.

## Exact arithmetic and kernels

- [Without AVX-512, uploads with blocks of 8 values were decoded wrongly](short-blocks-without-avx-512.md)
- [The kernel cache omitted the modules that only define constants](kernel-cache-omitted-constants.md)

Release 0.6.0:

- [The definition of the exact arithmetic](exact-arithmetic.md)
- [Codecs with the same bits on every device](exact-codecs.md)
- [CPU kernels of the exact arithmetic](exact-cpu-kernels.md)
- [The exact kernels on a real GPU](first-gpu-run.md)
- [Exact kernels for GPUs](gpu-kernels.md)
- [What a GPU worker leaves to its processor](gpu-worker-step.md)
- [A weight gradient that does not depend on the schedule](ordered-weight-gradients.md)
- [Prepared weights within a GPU's memory](prepared-weights-cache.md)

Up to release 0.5.0:

- [Kernels for the codecs, the optimizer and the sum of the uploads](codec-kernels.md)
- [Inspection and hand-off kernels](inspection-kernels.md)
- [The kernel cache, and a review of the kernels](kernel-cache.md)
- [Muon used any GPU of a verifier, untested](muon-used-an-untested-gpu.md)
- [Where the shared numeric code lives](numerics-package.md)
- [The self-test skipped the codecs](self-test-skipped-the-codecs.md)
- [Split backward pass against optimistic accumulation](split-backward.md)

Superseded by [The definition of the exact arithmetic](exact-arithmetic.md):

- [How closely honest float32 workers agree](float32-agreement.md)

Superseded by [CPU kernels of the exact arithmetic](exact-cpu-kernels.md):

- [CPU kernels for small stages](cpu-kernels.md)

## Audits

- [One honest voter in each vote](one-honest-voter.md)
- [An auditor discarded an upload in transit, and got a failure](auditor-discarded-an-upload-in-transit.md)
- [A dispute never expired](disputes-never-expire.md)
- [Two of four workers could give a strike](two-of-four-give-a-strike.md)
- [A slow voter was counted as live, and never drawn](slow-voter-is-never-drawn.md)
- [A slow majority was never asked](slow-majority-is-not-asked.md)
- [A newcomer voted without raising the quorum](uncounted-voter.md)
- [Balanced audits](balanced-audits.md)
- [A step waited for a slow sender or auditor](replaced-senders.md)
- [One rerouted hand-off cost 760 audits](majority-for-a-whole-share.md)
- [Forged votes with an honest twin (not fixed)](votes-with-an-honest-twin.md)
- [Moving an upload's parts refused an attempt with a KeyError](moved-part-was-already-taken.md)

Release 0.6.0:

- [Hash audits](hash-audits.md)

Up to release 0.5.0:

- [A stage of only attackers committed now and then](attackers-agreed-by-chance.md)
- [Backdoors without routine audits](backdoors-without-routine-audits.md)
- [A run stayed diverged after an honest worker returned](confirmed-violations-had-no-penalty.md)
- [Violators that had left outvoted an honest worker](departed-violators-outvoted-an-honest-worker.md)
- [A commit used an evicted worker's audit of the held-out loss](evicted-held-out-auditor.md)
- [A commit relied on an evicted worker's known losses](evicted-worker-confirmed-known-losses.md)
- [With a violation, fewer reviewers than a quorum outvoted honest workers](few-reviewers-outvoted-honest-workers.md)
- [Five colluders among 15 workers committed a forgery](five-colluders-of-fifteen.md)
- [Hostile reviewers](hostile-reviewers.md)
- [A worker was struck for another's upload](misattributed-early-upload.md)
- [Colluders outvoted honest reviewers with the claimant's vote](outvoted-honest-reviewers.md)
- [Attackers used up a sample's retries](refuted-workers-use-retries.md)
- [The five committed uploads](repeated-uploads.md)
- [On slow devices, attackers stalled the run without a strike](slow-disputes-of-refused-attempts.md)
- [Workers raised their own share of the audits](steered-audit-draw.md)
- [With a high `min_live_workers`, a false review rejected an honest share](strict-quorum-blames-claimant.md)
- [One refuted worker rejected its peers' shares](takeover-rejects-whole-shares.md)
- [An upload kept dropped microbatches](upload-with-dropped-microbatches.md)

Superseded by [Hash audits](hash-audits.md):

- [Strikes that rested on a neighbour's corruption](blame-on-unconfirmed-operands.md)
- [Two faults of the new upload sample](capped-scale-gave-honest-strikes.md)
- [A hostile third starved a stage's honest workers](discounted-reviews.md)
- [Errors below the tolerance are committed (open)](errors-below-the-tolerance.md)
- [Auditors confirmed an infinite hand-off](infinite-hand-off.md)
- [Noisy reviews confirmed an upload of noise](noisy-reviews-confirm-noise.md)
- [Reviewers that omitted the perturbation got an honest worker evicted](omitted-perturbation-blamed-reviewers.md)
- [One forged block of an upload passed its audit](one-forged-block.md)
- [Peer audits](peer-audits.md)
- [A neighbour set the error bound of an honest claim](remainder-error-bound.md)
- [A second routine auditor](second-routine-auditor.md)
- [Shrunk scales passed the audit](shrunk-scales.md)
- [One wrong value of a hand-off passed its audit](sparse-hand-off-errors.md)
- [An upload set its own tolerance](upload-sets-its-own-tolerance.md)

Superseded by [One state machine for workers](worker-states.md):

- [Colluding auditors committed forgeries, and got honest workers struck](colluding-auditors.md)
- [Allies at a later stage suspended all strikes at a stage](framed-violating-quorum.md)
- [A late false review put the claimant into backoff](outdated-review-blames-claimant.md)
- [Rejecting a wrong upload the first time](rejecting-uploads-at-once.md)

## Statistical checks

- [A stage of only attackers committed earlier gradients](earlier-gradients-were-committed.md)
- [Forgeries with an honest twin (not fixed)](forgeries-with-an-honest-twin.md)
- [A hostile neighbour escalates an honest stage (open)](neighbour-escalates-an-honest-stage.md)
- [An honest run of a wide, shallow model never committed step 0](wide-last-stage.md)
- [The statistics on every shape](shape-sweep.md)
- [Honest losses were violations in the first steps of wide, shallow models](losses-of-a-dominant-last-stage.md)
- [Honest uploads violated the checksum if a norm's gains were very unequal](checksum-under-unequal-gains.md)
- [Only a rollback ended a stall on honest results](baseline-waiver.md)
- [A waiver covered the later steps in flight](waiver-covered-later-steps.md)

Release 0.6.0:

- [A baseline between two unlike cohorts](baseline-between-two-cohorts.md)

Up to release 0.5.0:

- [When a baseline no longer holds](baseline-validity.md)
- [A stage near the identity stalled an honest run](stage-near-the-identity.md)
- [Bounding what passes the checksum](bounded-influence.md)
- [The checksum under quantization](checksum-under-quantization.md)
- [A stage with a sole contributor misreported divergences](divergence-with-a-sole-contributor.md)
- [What to measure on a hand-off](hand-off-features.md)
- [An honest change of gain stalled the run](honest-change-of-gain.md)
- [Honest uploads that the noise model does not describe](honest-uploads-beyond-the-noise-model.md)
- [Dropping last-stage results without evidence](last-stage.md)
- [Honest violations on memorized data](memorized-data.md)
- [Outliers that recur](recurring-outliers.md)
- [Uploads on refuted operands entered a baseline](refused-uploads-raised-the-usual-norm.md)
- [Sealing in path order](seal-order.md)
- [A stage of only attackers commits wrong results (partly fixed)](stage-of-only-attackers.md)
- [Statistical checks beside peer audits](statistical-checks.md)
- [The statistics on SmolLM2](statistics-on-a-pretrained-model.md)
- [The scan of an upload](upload-scan.md)
- [An honest strike with one token a step](vocabulary-sum-of-few-tokens.md)
- [Wrong known losses gave no strike](wrong-known-losses-give-no-strike.md)
- [A checkpoint with zero embedding rows stalled the run](zero-embeddings.md)

Superseded by [Hash audits](hash-audits.md):

- [Evicting a weight-gradient attacker on any link](gradient-products.md)

## Workers' states and eviction

- [A late reply got no verdict once its weights were gone](late-replies-needed-old-weights.md)
- [A worker could pass one probe repeatedly](passed-probe-was-repeated.md)
- [The payload test of a probation accepted any upload](payload-test-accepted-any-upload.md)
- [An oversized or wrongly typed reply gave no strike](refused-reply-gave-no-strike.md)
- [One gross result evicts](one-gross-result-evicts.md)
- [A kernel error that hit the self-test ended the worker](wrong-kernels-failed-every-self-test.md)
- [One flipped bit in a gross or half gross result evicted an honest worker](flipped-bit-in-a-gross-result.md)
- [One flipped bit in an operand evicted an honest worker](flipped-bit-in-an-operand.md)
- [A fault of several words in a gross hand-off evicted an honest worker](gross-results-are-compared-with-true-ones.md)
- [A gross upload evicts without a vote](gross-uploads-are-withheld.md)
- [Worker and verifier could disagree on a gross upload](upload-test-differed-between-machines.md)
- [A result that changed after its test evicted an honest worker](result-changed-after-its-test.md)
- [A late upload that contradicted its digest got no strike](late-upload-with-a-true-digest.md)
- [A late upload that is empty, or noise in several parts, gets no strike (open)](late-multipart-upload-gets-no-strike.md)
- [An attacker gets no strike while a stage is diverged (not fixed)](no-strikes-during-a-divergence.md)
- [Late and false evictions that remain](strikes-with-an-honest-twin.md)
- [Three gaps around the last stage's early backward passes](early-backward-passes-and-rerouting.md)
- [A worker got the full weights as often as it claimed to have lost them](repeated-downloads.md)
- [A hostile neighbour made an honest stage upload in the finest codec](neighbour-escalated-an-honest-stage.md)

Release 0.6.0:

- [A worker with a strike computes each result twice](repeated-computation.md)
- [One state machine for workers](worker-states.md)

Up to release 0.5.0:

- [One eviction gave two records](duplicate-eviction-records.md)
- [A last strike between attempts recorded no eviction](eviction-between-attempts.md)
- [A strike just before a move stayed with the old stage](strike-lost-in-a-move.md)

Superseded by [Hash audits](hash-audits.md):

- [A withheld answer prevented every strike](unanswered-challenge.md)

Superseded by [One state machine for workers](worker-states.md):

- [No attempt waits for a suspect that is absent or downloading (open)](absent-suspect-missed-its-retests.md)
- [A declined row ended a retest](declined-row-ends-a-retest.md)
- [One delay shrank a suspect's retests to one microbatch](delay-shrank-retests.md)
- [Durable strikes, and evidence from slow links](durable-strikes.md)
- [An earlier stage's refusals prevented retests](earlier-refusals-prevent-retests.md)
- [An empty share omitted a retest](empty-share-omitted-a-retest.md)
- [From flags and ranks to evictions](eviction-evidence.md)
- [One eviction policy](eviction-policy.md)
- [A false reviewer's retests had nothing to review](false-reviewer-got-no-retest.md)
- [An incomplete shadow share reset the consecutive strikes](incomplete-share-reset-the-strikes.md)
- [One device fault of five steps cost up to 518 attempts](lasting-fault-gave-a-long-backoff.md)
- [A late shadow challenge erased the earlier delays](late-challenge-erased-earlier-delays.md)
- [Late zeros gave no strike](late-results-were-not-examined.md)
- [One late, correct retest ended a series of strikes](late-retest-ends-a-series.md)
- [One missing reviewer prevented every strike](one-missing-reviewer-prevented-strikes.md)
- [Attackers outlasted 20 attempts, and device faults evicted honest workers](probation-and-suspension.md)
- [Each reconnection started another shadow share](reconnection-repeated-shadow-shares.md)
- [A later stage's refusals prevented the retests of uploads](refusals-prevented-retests-of-uploads.md)
- [Five retests did not fit into 20 attempts](retests-did-not-fit-the-deadline.md)
- [A strike for a review hid a wrong admitted share](review-hid-an-admitted-strike.md)
- [Late challenges of shadow shares gave failures](shadow-challenges-gave-failures.md)
- [A shadow share removed the deadline of a step's request](shadow-share-removed-a-deadline.md)
- [Two pauses of 1 s cost 256 attempts, whatever the task timeout was](short-pause-caused-backoff.md)
- [Each strike postponed the backoff of the one before](strike-postponed-a-backoff.md)
- [Late shadow shares gave either an unaudited strike or no verdict](strike-without-an-audit.md)
- [A suspension protected attackers](suspension-protected-attackers.md)
- [Task errors replace the retests of admitted work (open)](task-errors-replace-retests.md)

## Quorums and membership

- [A revoked invitation made a worker trusted](binding-overtook-its-revocation.md)
- [After turnover, a move lowered the donor's quorum](move-lowers-the-donors-quorum.md)
- [The status advised evictions that could not end a stall](remedies-of-a-quorum-stall.md)
- [Faked shortages repeated the draw of the moves (narrowed, still open)](faked-shortages-repeated-the-draw.md)
- [A stage's first members were a quorum](first-members-are-a-quorum.md)
- [A new leader moved live workers to balance departed ones](new-leader-counted-past-workers.md)
- [After turnover, fewer than a third of the members were a quorum](turnover-lowers-the-quorum.md)
- [Past visitors raised a small stage's quorum above its workers](visitors-raise-the-quorum.md)
- [The first step waited for invitations that nobody could use](start-count-includes-unusable-invitations.md)
- [Unrecorded invitations let the first step begin with two workers](unrecorded-invitations-lowered-the-start-count.md)
- [A deployment kept the start count of a local run](deployment-kept-a-local-start-count.md)
- [A derived run kept the unsafe defaults of release 0.6.0](derived-run-kept-unsafe-defaults.md)
- [Two colluders that moved into a stage were its quorum](moved-colluders-are-a-quorum.md)
- [Colluders that returned during an attempt made a false majority](returning-members-are-a-majority.md)
- [Two colluders that remained in a donor were its quorum](shrunken-donor-was-a-quorum.md)
- [Workers that enrolled during a pause raised the quorum](paused-newcomers-raised-the-quorum.md)

Release 0.6.0:

- [Trusted workers](trusted-workers.md)
- [Who votes while volunteers come and go](voters.md)

Up to release 0.5.0:

- [Colluders became a quorum while honest members stayed away](absent-members-are-forgotten.md)
- [A quorum for each commit](commit-quorum.md)
- [An evicted key used up a new invitation](evicted-key-used-an-invitation.md)
- [An evicted suspect completed a step's quorum](evicted-suspect-completes-quorum.md)
- [One eviction before the first step disabled `min_workers_per_stage`](eviction-lifted-the-start-threshold.md)
- [Evictions and `min_live_workers` lowered a quorum](evictions-lowered-a-quorum.md)
- [With exactly a quorum live, most attempts were refused](exact-quorum-refusals.md)
- [Enrolment and moves gave attackers a stage's quorum](rebalancing-gives-attackers-a-quorum.md)
- [Rebalancing](rebalancing.md)
- [A stage's only contributor stalled the run by declining its tasks](sole-contributor-stalled-the-run.md)
- [A stalled stage got no worker although another had a spare one](stalled-stage-gets-no-spare-worker.md)
- [Workers could repeat or block the moves to a stalled stage](workers-steered-moves-to-stalled-stages.md)

Superseded by [Who votes while volunteers come and go](voters.md):

- [Newcomers without the weights prevent strikes (open)](newcomers-prevent-strikes.md)

## Step time, scheduling and transport

- [Stalls of the faster system at scale](stalls-at-scale.md)
- [The first attempt replaced most workers of a large stage](delay-limit-before-the-first-flow.md)
- [`status` divided one period's work by another period's step time](utilization-of-another-period.md)
- [One oversized token made the export renumber the pretrained ones](export-renumbered-pretrained-tokens.md)
- [Final checks of release 0.7.0](final-checks-of-0.7.0.md)
- [A busy verifier accepted three sockets a second](accept-queue-collapsed.md)
- [An early upload began for a worker that had failed](early-upload-of-a-lost-worker.md)
- [One failed allocation stopped all traffic of a worker with a rate cap](failed-delivery-stopped-the-rate-cap.md)
- [A late `Reduce` ran after its attempt's refusal](reduce-after-refusal.md)
- [A relay forgot the new owner that it had just found](relay-forgets-the-new-owner.md)
- [Where a step's time goes at full shape](where-the-time-goes.md)
- [Links that change](changing-links.md)
- [The interpreter lock limited a 7B verifier](interpreter-lock.md)
- [Outages of all workers gave the fastest ones long backoffs](shared-outages-gave-long-backoffs.md)
- [A silent outage stays in the delay sums (open)](silent-outage-stays-in-delay-sums.md)
- [After an outage, all downloads of the weights ended together](downloads-ended-together.md)
- [Refusals restarted a newcomer's download](refusals-restarted-a-download.md)
- [A worker without BBR on a lossy link](striping.md)

Release 0.6.0:

- [Large files bypass the page cache](direct-io.md)
- [Stalls, disk space, settings, transfers and takeovers at real size](large-state-beside-steps.md)
- [Completing a lost worker's share](lost-workers.md)
- [One dead name stalled the whole run](name-resolution.md)
- [Paced requests, the draw, and equal uplink time](paced-requests.md)
- [Workers that steer their own deadlines](steered-deadlines.md)
- [Delays that block a worker's later replies](delays-that-block-a-worker.md)
- [Slow probes excused an auditor's late deltas](late-deltas-after-slow-probes.md)
- [A declared downlink hid late audits](declared-downlink-hid-late-audits.md)
- [The audits' tail and needless rerouting in large stages](audit-tail-of-large-stages.md)
- [One verified worker got a whole step](few-verified-workers-got-whole-steps.md)
- [The slowest workers get no admitted work](slowest-workers-stay-without-shares.md)
- [Upload sizes from a stage's pooled uplinks](pooled-uplinks.md)
- [A 7B verifier with hash audits: the benchmark, and where a step goes](real-size-with-hash-audits.md)
- [Real-size traffic under TCP with packet loss](real-tcp.md)
- [A 7B stage with real CPU workers](real-workers-at-7b.md)
- [Relays](relays.md)
- [The limit on one worker's share](share-limit.md)
- [Auditors send parts of the uploads](shared-uploads.md)
- [The step time with hash audits](step-time-with-hash-audits.md)
- [TLS outside the event loop](tls-threads.md)
- [A 7B verifier's step on 16 cores](verifier-step.md)
- [Overlapping a 7B verifier's step, and what still limits it](verifier-overlap.md)
- [A kernel around OpenSSL](tls-kernel.md)
- [The verifier's cost for each message](control-process-cost.md)

Up to release 0.5.0:

- [Opening an attempt blocked the verifier](attempt-tables-block-the-event-loop.md)
- [Delayed audits took goodput without a backoff](delayed-audits-take-goodput.md)
- [Delayed uploads and challenges take goodput on equal links (open)](delayed-uploads-take-goodput.md)
- [The CPU cost of a hand-off](hand-off-cost.md)
- [The rate of TLS handshakes had no limit](handshakes-had-no-rate-limit.md)
- [Wrong link estimates starved or disconnected honest workers](link-estimates-did-not-recover.md)
- [Workers lowered their memory limits after their selection](lowered-share-limit-refused-attempts.md)
- [Per-message overhead and CPU time](per-message-overhead.md)
- [`home` under real TCP](real-links.md)
- [One late link sample disabled a worker's delay budget](round-trip-excused-delays.md)
- [From 480 to 2,048 workers](scaling.md)
- [The CPU time of an audited step](step-cpu-time.md)
- [Store-and-forward against streaming](streaming.md)
- [Transport](transport.md)
- [A 7B verifier under its whole load](verifier-load.md)
- [Growth of a verifier's memory](verifier-memory.md)
- [One worker could block its verifier, or fill its memory](worker-exhausts-its-verifier.md)

Superseded by [A 7B verifier with hash audits: the benchmark, and where a step goes](real-size-with-hash-audits.md):

- [The 7B model at real size](real-size.md)

Superseded by [One state machine for workers](worker-states.md):

- [Attacks on goodput](attacks-on-goodput.md)
- [Scheduling by capacity](scheduler.md)
- [A very slow device contributed to no step](slow-device-gets-no-admitted-work.md)
- [Slow workers could stay without credit for good](slow-workers-got-no-work.md)
- [After two loads of a stage, steps waited for a newcomer's download](steps-wait-for-a-download.md)
- [A worker could extend its own deadline](worker-extends-its-deadline.md)

## Training, models and compression

- [The default schedule and masks ignored the run that they were for](defaults-ignored-the-run.md)
- [Exports that did not match the training](export-differs-from-training.md)
- [A mean over no tokens was reported as a loss of 0](loss-of-no-tokens.md)

Release 0.6.0:

- [Conversations: two flags in the labels](chat-data.md)
- [Uploads carry a leading component](leading-components.md)
- [The gap to dense Muon](loss-gap.md)
- [Narrow stage boundaries](narrow-boundaries.md)
- [Hand-offs of 6 bits](narrow-hand-offs.md)
- [Qwen2.5 and Qwen3 without new kernels](qwen.md)
- [Muon with one rational function](rational-muon.md)
- [Rotated hand-offs, with steps that follow the update](update-relative-steps.md)
- [More precision for an upload's bytes](upload-precision.md)

Up to release 0.5.0:

- [AdamW's bias correction also scaled the newest gradient](bias-correction-scales-newest-gradient.md)
- [Reading a checkpoint's settings](checkpoint-settings.md)
- [Verifiers with several stages exited on a checkpoint](concurrent-import-of-transformers.md)
- [The weight-gradient codec](gradient-codec.md)
- [The int8 hand-off codec](hand-off-codec.md)
- [A constant loss offset passed the task with known losses](loss-offset-passed-the-known-task.md)
- [Several steps in flight](overlapped-steps.md)
- [The replica delta, and the optimizer defaults](replica-delta.md)
- [Lossless coding of results](residual-coding.md)
- [Stale and noisy gradients](stale-gradients.md)
- [The update log](update-log.md)
- [Verifiers could start from different checkpoints](verifiers-read-different-checkpoints.md)

Superseded by [Muon with one rational function](rational-muon.md):

- [Muon on a verifier](muon.md)

## Data and the held-out loss

- [The test of a degraded export raced with a record](degraded-export-test-raced-with-a-record.md)
- [A token file without its index, and misnamed JSON Lines, were read wrongly](incomplete-and-misnamed-files-were-read.md)
- [A next phase ended its text with another token](next-phase-changed-the-end-token.md)
- [Labels counted as copies, and copies as labels](labels-and-copied-replies.md)
- [`evaluate --data` had the end token and the mask of a later revision](evaluate-had-the-settings-of-a-later-revision.md)
- [Tokens that only `tokenizer_config.json` declares were trained as text](declared-tokens-were-trained-as-text.md)
- [A run's copy of its checkpoint lacked `added_tokens.json`](checkpoint-copy-lacked-added-tokens.md)
- [The export of a run of 0.6.0 had a token beyond its vocabulary](export-had-untrained-declared-tokens.md)
- [The check of an index was skipped after an upgrade, and needed much memory](index-check-was-skipped-and-large.md)
- [A shortened conversation lost its system message](shortened-conversation-lost-its-system-message.md)
- [An interrupted `prepare-data --overwrite` left no token file](interrupted-overwrite-left-no-token-file.md)
- [`evaluate --data` accepted another chat template, and parsed tokens like an earlier revision](evaluate-accepted-another-template.md)
- [With many token files, a moved index ended the coordinator](moved-index-ended-the-coordinator.md)
- [The last step got the data history of a discarded pin](last-step-had-the-data-of-a-discarded-pin.md)
- [`NAME-valid.txt` was trained on beside `NAME-train.txt`](validation-text-was-trained-on.md)
- [Distinct short replies counted as copies, and left no held-out loss](short-replies-counted-as-copies.md)
- [`evaluate` weighted equal samples unequally, and tokenized text unlike the run](evaluate-weighted-samples-unequally.md)
- [A run trained on a damaged token file](damaged-token-file-was-trained-on.md)
- [Conversations trained on the wrong tokens](chat-trains-on-wrong-tokens.md)
- [A derived run trained on the data of an earlier revision](derived-run-had-an-earlier-revision.md)
- [`evaluate --data` did not use the run's data settings](evaluate-had-other-settings.md)
- [Nine faults in the fixes of the data path](faults-in-the-data-fixes.md)
- [The held-out samples favored the last sources](held-out-samples-favored-the-last-sources.md)
- [Text whose passages could not match looked unrelated](incomparable-passages-looked-unrelated.md)
- [Near-duplicates in the held-out loss](near-duplicates.md)
- [A damaged Parquet file gave wrong tokens](parquet-checksums-were-ignored.md)
- [A pinned step from before a rollback lost the record of its data](pinned-step-lost-its-data-periods.md)
- [`data.mask_documents` was ignored for sources of release 0.5.0](positional-sources-were-not-masked.md)
- [Replies trained without their prompts](replies-without-prompts.md)
- [A `chmod` of an index ended the coordinator](touched-index-ends-the-run.md)
- [Long conversations were cut without a message](long-conversations-were-cut.md)
- [A shared system prompt hid copied replies](system-prompt-hid-copied-replies.md)
- [Omitting the template biased the held-out loss](template-rule-biased-the-held-out-loss.md)

Release 0.6.0:

- [The held-out part is selected by content](held-out-split-by-content.md)
- [Two kinds of stored runs lost something in the upgrade](released-data-was-not-read-whole.md)

Up to release 0.5.0:

- [An added file let trained tokens become held-out](added-file-exposed-trained-tokens.md)
- [Detecting a change of the training data](data-fingerprint.md)
- [Ordinary data was misread or cut short](data-is-misread.md)
- [`init --from-run` accepted another tokenizer](derived-run-changed-its-tokenizer.md)
- [`init --from-run` held out trained text](derived-run-held-out-trained-text.md)
- [A derived run kept a stale `data.split_length`](derived-run-kept-its-split-length.md)
- [After a revision in `run.toml`, the next one demanded running verifiers](edited-revision-demanded-verifiers.md)
- [An edit that kept a token file's length passed, and `touch` ended a coordinator](edited-token-file-passes.md)
- [`evaluate` reported 256 samples for a held-out split of 3](evaluate-overstates-samples.md)
- [`evaluate` reported a loss on training data as held-out](evaluate-uses-other-data.md)
- [The held-out loss during a run](held-out-loss.md)
- [The held-out part had no end token, or was half of the data](held-out-part-was-biased.md)
- [A hung read of the training data caused no failover](hung-read-of-the-data.md)
- [The first leader recorded an incomplete copy of the data](incomplete-data-becomes-the-runs.md)
- [`local` did not check data that was edited in the run file](local-skipped-data-checks.md)
- [Adding a source repeated the samples of the others](new-source-repeats-samples.md)
- [A rebuilt directory skipped the check of an upgraded run's first revision](rebuilt-directory-skipped-the-data-check.md)
- [A data revision could change the encoding](revision-changed-the-encoding.md)
- [A revision without verifiers forgot the trained data](revision-without-verifiers-forgot-trained-data.md)
- [Data revisions forgot the tokenizer](revisions-forgot-the-tokenizer.md)
- [A rewritten token file held out trained text](rewritten-file-held-out-trained-text.md)
- [Sampling as a pure function of the sample ID](sampler.md)
- [A second data revision forgot what only the ledger knew](second-revision-forgot-the-ledgers-history.md)
- [A source silently omitted or repeated files](sources-omitted-or-repeated-files.md)
- [Sources could share a vocabulary, but encode text differently](sources-with-different-encodings.md)
- [`init` accepted a bad data revision of a stopped run](stopped-run-accepted-a-bad-revision.md)
- [A worker or a refusal cancelled a held-out measurement](suppressed-held-out-loss.md)
- [A directory of text files trained on no end token](text-directory-lost-end-tokens.md)
- [Tokenizing large corpora](tokenization.md)
- [An upgraded run compared the hashes of two different readers](upgrade-compared-hashes-of-two-readers.md)
- [An upgraded run forgot its remaining sources](upgrade-forgot-the-remaining-sources.md)
- [The first start after an upgrade could hold out trained text](upgrade-held-out-trained-text.md)
- [An upgraded run refused its unchanged data](upgrade-refused-unchanged-data.md)
- [The first revision after an upgrade was refused although its token file was unchanged](upgrade-refused-unchanged-tokens.md)
- [An upgraded run stored a held-out part that it never had](upgrade-stored-unmatched-data.md)
- [An upgraded run took rewritten data for the effect of a corrected reader](upgrade-took-rewrites-for-reader-fixes.md)

## Ledger, storage and failover

- [`chown -R` detached a local run from etcd](change-of-owner-detached-etcd.md)
- [A command reported an unconfirmed entry that a later command omitted](command-reports-an-unconfirmed-entry.md)
- [Direct I/O went through Python's unaligned buffer](direct-io-used-an-unaligned-buffer.md)
- [A mirror acknowledged an entry whose sync had failed](failed-sync-was-acknowledged.md)
- [A removal counted copies that had been deleted](removal-counted-deleted-copies.md)
- [With four verifiers, a replaced one and one old disk forked the ledger](replaced-verifier-of-four-forked-the-ledger.md)
- [A second copy of `nodes/` kept the first one's write-ahead log](second-copy-kept-a-stale-wal.md)
- [Slow syncs of a mirror deposed the leader for ever](slow-sync-deposed-the-leader.md)
- [Moving the stages of a slow verifier](slow-verifier.md)
- [An outage of the workers gave every relay a backoff](outage-of-workers-gave-relays-a-backoff.md)
- [A new owner could send unverified deltas](unverified-deltas-after-a-failover.md)
- [The status named the initial copy while the workers downloaded](status-blamed-the-initial-copy.md)
- [A busy verifier dropped its relays](busy-verifier-dropped-its-relays.md)
- [One backup's full disk moved unrelated owners](full-backup-moved-other-owners.md)
- [A brief slowness moved a stage](brief-slowness-moved-a-stage.md)
- [A stalled verifier overestimated its workers' uplinks](stalled-verifier-overestimated-uplinks.md)
- [A verifier in a crash loop could end every step](crash-loop-ended-every-step.md)
- [After a postponed reboot, the loss of one machine stalled the ledger](postponed-reboot-stalled-the-ledger.md)
- [A verifier that became slow during a move kept its stage](slow-verifier-during-a-move.md)
- [A new leader forgot slow verifiers](new-leader-forgot-slow-verifiers.md)
- [`status` gave the wrong cause for a postponed verifier](status-of-a-postponed-verifier.md)
- [A command during a failover said that no coordinator leads](command-during-a-failover.md)
- [A replaced leader reported lost state, and advised a restore](replaced-leader-reported-lost-state.md)
- [A slow verifier gave its workers failures](slow-verifier-blamed-its-workers.md)
- [A returning verifier stalled the run a second time](returning-verifier-stalled-the-run.md)
- [A failover overlaps the refused attempts, and serves before the whole state is loaded](overlapped-failover.md)

Release 0.6.0:

- [Blobs are deleted only after a successor is verified](blobs-wait-for-a-successor.md)
- [What a failover costs under load](failover-under-load.md)
- [Overloaded verifiers were replaced in a cascade](overloaded-verifiers.md)
- [Restarted disks need evidence from outside](restarts-need-outside-evidence.md)

Up to release 0.5.0:

- [Abandoned snapshots filled the disks for good](abandoned-snapshots-filled-disks.md)
- [A coordinator with an old or empty log never found the added verifiers](added-verifiers-were-not-found.md)
- [An exception in a background task ended the verifier](background-exception-ended-the-verifier.md)
- [The checks of blobs missed damage and losses](blob-checks-missed-damage.md)
- [Candidates superseded each other for ever](candidates-superseded-each-other.md)
- [Adding or withdrawing verifiers stalled the run or ended a node](changes-of-verifiers-stalled.md)
- [A coordinator's later ledger deleted the only weights](coordinators-ledger-deleted-the-only-weights.md)
- [Two copies on one machine counted as two](copies-on-one-machine.md)
- [A mirror rejoined only after 10 s](dead-connection-after-reboots.md)
- [Workers that left during a stall blocked a takeover](departed-workers-blocked-a-takeover.md)
- [Distant holders blocked an election](distant-holders-blocked-an-election.md)
- [A distant mirror blocked the election of a moved coordinator](distant-mirror-blocked-a-moved-coordinator.md)
- [A download waited for a silent verifier although another had the blob](download-waited-for-a-silent-verifier.md)
- [An epoch that never reached etcd blocked every election](epoch-without-etcd-blocked-elections.md)
- [Candidates raised their epochs while etcd was over its quota](epochs-rose-at-the-etcd-quota.md)
- [etcd's later ledger deleted the only weights](etcd-ledger-deleted-the-only-weights.md)
- [An emptied etcd was not refilled](etcd-was-not-refilled.md)
- [A failed link stalled a run that needed both its ends](failed-link-without-a-substitute.md)
- [A failed link between two verifiers](failed-links.md)
- [A verifier that could not serve kept its stages](failing-verifier-kept-its-stages.md)
- [A verifier could not start on a full disk](full-disk-prevented-a-restart.md)
- [Full disks blocked the recovery after a repair](full-disks-blocked-the-recovery.md)
- [Garbage filled the disks, and only a commit would free them](garbage-needed-a-commit.md)
- [A hung disk stalled the run for two minutes](hung-disk-stalled-for-two-minutes.md)
- [A hung disk on the leader stopped the run unnoticed](hung-ledger-disk.md)
- [A hung peer stopped repairs, snapshots and loads](hung-peer-stopped-repairs.md)
- [Auditing 17 copies of a 50,000-step ledger](ledger-audit.md)
- [Who decides that a ledger record is confirmed](ledger-replication.md)
- [A failed link excluded the only holder of a stage](link-exclusion-removed-the-only-holder.md)
- [The memory checks counted departed volunteers, and ignored shared machines](memory-checks-counted-wrongly.md)
- [A pause made a large verifier retain old replicas](pause-retained-old-replicas.md)
- [An owner with an outdated ledger made its backup download garbage](outdated-owner-copied-garbage.md)
- [A link that dropped only large packets caused no failover](probes-missed-dropped-large-packets.md)
- [A refusal omitted that a verifier may have been replaced](refusal-omitted-a-replaced-verifier.md)
- [A replaced leader failed on the strike of an unknown worker](replaced-leader-recorded-an-unknown-worker.md)
- [A replaced machine forked the ledger when it returned](replaced-machine-forked-the-ledger.md)
- [A replaced verifier answered alone for the run](replaced-verifier-answered-alone.md)
- [A replaced verifier stored steps in the name of its successor](replaced-verifier-stored-steps.md)
- [A command reported an unconfirmed step, and one old disk lost it](reported-tail-was-lost.md)
- [A verifier's restart lost the leases of a backup or an export](restart-lost-blob-leases.md)
- [The run file alone made etcd or a coordinator a complete copy](run-file-made-a-complete-copy.md)
- [The scrub missed damage to an open ledger](scrub-missed-ledger-damage.md)
- [A short `failover_seconds` failed healthy verifiers](short-failover-failed-healthy-verifiers.md)
- [A move by DNS made two machines count as one](silent-verifier-followed-a-move.md)
- [With a slow etcd, `configure` and `rollback` never ended, and stopped all commits](slow-etcd-blocked-changes-and-commits.md)
- [Snapshots were not adopted, and updates filled the disks](snapshots-were-not-adopted.md)
- [`start` was confirmed by one disk](start-on-one-disk.md)
- [The loss of every holder went unnoticed](two-lost-disks-went-unnoticed.md)
- [Two processes with one node's name](two-processes-with-one-name.md)
- [Unreadable weights ended the verifiers](unreadable-weights-ended-verifiers.md)
- [When a verifier may hold a stage](verifier-health.md)
- [Where the time of a verifier's recovery goes](verifier-takeover.md)
- [The check of workers' access missed hung connections, and blamed slow joins](worker-access-was-misjudged.md)
- [A verifier that rebuilt wrong weights kept its stage](wrong-rebuild-kept-its-stage.md)

## Backups, restores, rollbacks and exports

- [The facts that must outlive an operation](facts-that-outlive-an-operation.md)
- [A backup from a relay's bundle had no detector secrets](backup-of-a-relay-lacked-secrets.md)
- [A backup needed a directory sync, and permission to read](backups-needed-more-of-their-store.md)
- [A copy in the operator's directory conflicted with the restored run](copied-ledger-outlived-a-restore.md)
- [After a restore, an evicted newcomer's invitation looked unused](evicted-newcomer-looked-uninvited.md)
- [A revocation after one restore evicted honest workers in the next](later-revocation-evicted-a-restored-worker.md)
- [A worker whose enrolment a restore had discarded was refused as expired](lost-enrolment-expired-after-a-second-operation.md)
- [A next phase lacked the bans that the restore of an ended run had missed](next-phase-lacked-the-bans-of-a-restored-run.md)
- [After a restore, any key could use an expired invitation with a copied receipt](receipt-extended-any-keys-invitation.md)
- [A restore ignored the next phase that the operator had named](restore-ignored-a-named-phase.md)
- [A restore missed the end of the run and a pin, although a later ledger had them](restore-missed-facts-of-a-later-ledger.md)
- [A restore preferred an abandoned phase to the real successor](restore-named-an-abandoned-phase.md)
- [After a restore, the evictions omit a worker that joined after the backup (open)](restore-omits-an-evicted-newcomer.md)
- [A restore on the verifier of a pending removal had no leader](restore-on-a-leaving-verifier.md)
- [A restored run retained a pinned step that its backup omitted](restore-retained-an-omitted-pin.md)
- [A restore ignored an accepted removal behind one router](restore-revived-a-removed-verifier.md)
- [The restore of an ended phase forgot its successor's evictions](restore-revived-an-ended-run.md)
- [One unreadable backup hid the evictions in all later ones](restore-skipped-unreadable-evidence.md)
- [A copy of a restored ledger counted as a discarded history](restored-copy-discarded-itself.md)
- [A restore, a next phase or a rotation used other verifiers than the ledger had](restores-dropped-to-one-machine.md)
- [`status` showed an eviction without a leader, and did not store it](status-stored-no-ban-without-a-leader.md)
- [`resume` recorded a verifier's eviction as the operator's](resume-replaced-the-evidence.md)
- [A trial's backup lowered the deployment's quorum](trial-lowered-the-deployments-quorum.md)
- [A second restore silently omitted a revocation](restore-silently-omitted-a-revocation.md)
- [A copy of a restored node kept the write-ahead log of the discarded history](restored-copy-kept-a-stale-wal.md)
- [A carried eviction was listed twice, and its ID was refused](carried-eviction-was-listed-twice.md)
- [A revoked second invitation was no conflict](revoked-second-invitation-was-no-conflict.md)
- [A revoked worker returned after two restores](revoked-worker-returned-after-two-restores.md)

Release 0.6.0:

- [Backups and exports in object stores](object-stores.md)
- [Pinned steps](pinned-steps.md)

Up to release 0.5.0:

- [A backup's run file had wrong relative paths](backup-breaks-relative-paths.md)
- [A backup kept the blobs of a failed attempt](backup-kept-blobs-of-a-failed-attempt.md)
- [`backup` of a fast run failed on a distant link](backup-lost-the-race-with-garbage-collection.md)
- [Backups](backups.md)
- [The disks of an earlier restore passed for current](disks-of-an-earlier-restore-passed.md)
- [A failed download gave a traceback](download-errors-gave-tracebacks.md)
- [`export` forgot the tokenizer of an earlier revision](export-forgot-an-earlier-tokenizer.md)
- [An export had another tokenizer or end token than the run](export-has-another-tokenizer.md)
- [The export of a running run failed](export-lost-to-garbage-collection.md)
- [An export needed the hub although its tokenizer was cached](export-needed-the-hub.md)
- [Exporting while the run continues](export.md)
- [An interrupted `rollback` was reported as withdrawn, and deleted the steps later](interrupted-rollback-applied-later.md)
- [An interrupted rollback deleted the steps later](interrupted-rollback-applies.md)
- [An export or a backup into a mount point failed at its end](output-into-a-mount-point.md)
- [Commands reported success before their output was durable](output-is-not-synced.md)
- [A paused restore had no receipt](paused-restore-has-no-receipt.md)
- [A queued rollback kept the stages on a hung verifier](queued-rollback-blocked-a-failover.md)
- [A receipt could exceed its limit](receipt-exceeded-its-limit.md)
- [A restore forgot later evictions](restore-forgets-evictions.md)
- [A restore forgot the key of an evicted newcomer](restore-forgot-evicted-keys.md)
- [A backup that was restored into a later verifier was never found](restore-into-an-added-verifier.md)
- [A restore missed bans that had survived, or took another run's](restore-missed-stored-bans.md)
- [A restored run repeated attempt IDs](restore-repeats-attempt-ids.md)
- [A restored run repeated worker IDs](restore-repeats-worker-ids.md)
- [A trial of a backup acted on the original run](restored-copy-acts-on-the-original.md)
- [After a rollback, a restored run had no receipt](restored-run-lost-its-position.md)
- [Commands after a restore applied the wrong settings](restores-mixed-up-settings.md)
- [Only the clock ordered two restores](restores-were-ordered-by-the-clock.md)
- [A rollback adopted a snapshot of removed steps](rollback-adopted-a-later-snapshot.md)
- [A rollback deleted later steps after its target was lost](rollback-checked-its-target-too-early.md)
- [A rollback succeeded although no stage could load](rollback-kept-a-lost-detector.md)
- [Rollback and retained steps](rollback.md)
- [Upgrades and restores changed or ignored settings](settings-after-upgrades-and-restores.md)
- [Every backup of over 30 s failed](slow-backup-fails.md)
- [Step 0 was listed as retained, but not stored](step-0-was-not-stored.md)
- [A suspect's download made its verifier retain 20 attempts](suspect-download-pinned-attempts.md)
- [The trial of a deployment's backup had no quorum](trial-of-a-backup-had-no-quorum.md)

Superseded by [Hash audits](hash-audits.md):

- [Second opinions](second-opinions.md)

## Commands, settings and deployment

- [A hidden size of 1 never started](hidden-size-of-one-never-started.md)
- [An unused `STAGEWISE_RUN_DIR` failed a command](run-directory-variable-overrode-the-argument.md)
- [The client stored invalid batches, and recorded valid ones repeatedly](client-invitations.md)
- [A waiting `configure` undid an `init`](configure-undid-init.md)
- [A copy of an abandoned phase could be started](copy-of-an-abandoned-phase-started.md)
- [A waiting `start` started an abandoned phase](waiting-start-forked-an-abandoned-phase.md)
- [A damaged pinned step blocked a restore](damaged-pin-blocked-a-restore.md)
- [`--abandon-phase` missed a start from a copy](abandonment-missed-a-start-from-a-copy.md)
- [A read error in a pinned step blocked a restore](read-error-in-a-pin-blocked-a-restore.md)
- [The summary of a restored local run calls an attacker honest](restored-summary-calls-an-attacker-honest.md)
- [Four false messages, and a unit without a cache](five-misleading-messages.md)
- [Interrupted commands could not be repeated](interrupted-commands.md)
- [An ended run and an outdated copy issued invitations](invitations-of-an-outdated-directory.md)
- [`local` forked a deployment](local-forked-a-deployment.md)
- [The next phase omitted the last steps](next-phase-omitted-steps.md)
- [The phase after a restore refused a worker for good](next-phase-refused-a-restored-worker.md)
- [A next phase renamed its verifiers](next-phase-renamed-verifiers.md)
- [Revoked invitations made a next phase impossible](revocations-filled-the-inheritance.md)
- [A rotation omitted a verifier that another operator had added](rotation-omitted-an-added-verifier.md)
- [After a rotation, the run stalled until someone ran `status`](rotation-waited-for-the-operator.md)
- [SIGTERM left staging directories](sigterm-left-staging-directories.md)
- [Three small faults of `init --from-run` and `restore`](three-small-faults-of-phases-and-trials.md)
- [Two phases could take over one run's workers](two-phases-forked-the-run.md)
- [`local` stopped a finished run before its election](local-finished-before-the-election.md)
- [`init` on an older copy dropped an accepted verifier](init-dropped-an-accepted-verifier.md)
- [Five small faults of the commands](five-small-faults-of-the-commands.md)
- [A signal left a staging directory](signal-left-a-staging-directory.md)

Release 0.6.0:

- [Each node has only its own key](credentials.md)
- [Invitations in the ledger](invitations-in-the-ledger.md)
- [Phases with the same workers](phases.md)
- [`stagewise plan`](planning.md)
- [Removing verifiers](removing-verifiers.md)
- [Workers and relays did not know the added verifiers](connected-nodes-knew-only-removed-verifiers.md)
- [A new key outdated every run file's history](settings-history-across-releases.md)

Up to release 0.5.0:

- [Adding verifiers](adding-verifiers.md)
- [`configure` ignored the capacity of an unhealthy verifier](capacity-check-skipped-unhealthy-verifiers.md)
- [`evict` and `resume` changed an outdated ledger](commands-changed-an-outdated-ledger.md)
- [Commands misjudged a run over a bad link](commands-misjudged-their-links.md)
- [Commands on a copy of a local run acted on the original](copy-of-a-local-run-controlled-the-original.md)
- [A delayed copy of `pause` or `rollback` applied a second time](delayed-command-applied-twice.md)
- [A derived run inherited a lowered quorum](derived-run-inherited-a-lowered-quorum.md)
- [`evict` did not ask for a repetition](evict-did-not-ask-for-a-repetition.md)
- [`evict` and `resume` reported a failure, and took effect later](failed-command-took-effect.md)
- [What a first deployment runs into](first-deployment.md)
- [`init --from-run` discarded weights and settings](from-run-discards-files.md)
- [Settings from a run file skipped the capacity check](init-skipped-the-capacity-check.md)
- [Commands failed if the ledger's state took 5 s to download](ledger-read-on-a-slow-link.md)
- [The local launcher](local-launcher.md)
- [`local` lowered the quorum for good](local-lowers-the-quorum.md)
- [`local` overwrote a prepared run file](local-overwrote-a-run-file.md)
- [Coroutines over a host, instead of effect-returning state machines](node-structure.md)
- [Commands presented an old, deleted or unconfirmed state as current](old-state-passed-for-current.md)
- [Outdated and refused run files changed the settings](outdated-file-undoes-configure.md)
- [What a command may call the last committed step](quorum-reads.md)
- [`init` missed the edits of a backup's run file, and kept another run's history](rebuilt-run-file-hid-edits.md)
- [`configure` made workers download their stage again](reload-repeated-the-download.md)
- [A repeated `init` undid edits of the run file](repeated-init-undid-edits.md)
- [One configuration](settings.md)
- [Commands ended with Triton's report of leaks](triton-reports-leaks-at-exit.md)

## Monitoring

- [The status misled during stalls](status-misled-during-stalls.md)
- [The time after a run's last step counted as a step time](finished-time-counted-as-a-step.md)
- [`status` named a past cause, and omitted what it did not depend on](status-named-past-causes.md)
- [A refusal's cause outlasts an outage of the workers (open)](refusal-cause-outlasts-an-outage.md)
- [The dashboard kept a replaced leader's status, and mislabelled its charts](dashboard-kept-wrong-figures.md)
- [A stall named the healthy backup](stall-named-the-healthy-backup.md)
- [An eviction's evidence said "steps 1 to 0"](evidence-steps-in-descending-order.md)
- [The status reported latency when a slow verifier's active workers changed](bottleneck-with-changing-workers.md)
- [The bottleneck named the wrong machine](bottleneck-blamed-the-wrong-machine.md)

Release 0.6.0:

- [The status named the wrong bottleneck under refusals](bottleneck-under-refusals.md)
- [The dashboard gave wrong answers at a run's end and after a rollback](dashboard-wrong-answers.md)
- [Traffic counters in the summary](traffic-counters.md)

Up to release 0.5.0:

- [Stall causes showed addresses and a password](causes-show-addresses.md)
- [A stall's cause contained the etcd password](etcd-password-in-stall-cause.md)
- [A standby's event log kept a discarded history, and never ended a stall](event-log-kept-a-discarded-history.md)
- [Monitoring gave wrong figures after a rollback, a pause or a move](monitoring-gives-wrong-figures.md)
- [Monitoring that cannot block a commit](monitoring.md)
- [An outage hid the next stall](outage-hides-the-next-stall.md)
- [An overdue attempt showed as `training`](overdue-attempt-showed-as-training.md)
- [A stall said "a copy on None"](stall-named-no-verifier.md)
- [`status` did not list a request that waited before its record, and the change applied later](waiting-requests-were-not-listed.md)

## Volunteers

- [A changed `--name` was ignored](changed-worker-name.md)
- [A worker's memory, without a choice of stage](guests.md)
- [A returning worker waited at a verifier with a broken disk](join-waited-at-a-broken-verifier.md)
- [An invitation expired while its worker waited for its hours](invitation-expired-outside-the-hours.md)
- [A paused worker did not renew its reservation](reservation-was-not-renewed.md)
- [Small faults of the volunteers' client](small-faults-of-the-volunteers-client.md)
- [A worker on its owner's terms](volunteer-limits.md)

Up to release 0.5.0:

- [A clean Ctrl-C counted as a failure](clean-exit-was-a-failure.md)
- [A download cap that holds over seconds](download-cap.md)
- [A worker that moved to a larger stage had no remedy](stage-too-large-for-a-moved-worker.md)
- [Ctrl-C did not end a worker, and a new key could not join](worker-did-not-exit-or-join.md)
- [Workers mishandled memory shortages](worker-memory-shortages.md)
- [Every 7B stage in 8 GB](worker-memory.md)
- [Idle workers noticed their verifier's reboot only after 10 s](workers-stayed-on-a-dead-connection.md)

## Testing and measurement

- [Targets, misses and earlier figures from the manual](targets-and-earlier-figures.md)
- [Changed tests, reviewed by someone who did not change them](review-of-changed-tests.md)
- [The model testers' reproduction scripts on release 0.7.0](regression-scripts-of-0.7.0.md)
- [A planted bug reached the weights only for some routings](planted-bug-depended-on-the-routing.md)
- [Random sequences of the operator's commands](command-sequences.md)
- [An expected failure accepted any violation](hidden-violations.md)
- [Checks that had become less strict than in 0.5.0](restored-checks.md)
- [The history checker did not see what a verifier summed](unchecked-sums.md)
- [What ten auditors cost on real processes](cost-of-ten-auditors.md)

Release 0.6.0:

- [Adversaries and checks under hash audits](adversaries-under-hash-audits.md)
- [Checks that became weaker with hash audits](checks-weakened-by-hash-audits.md)
- [Comparing a run's weights with one process](equivalence-test.md)
- [Fault checks on real processes after the change to hash audits](fault-checks-with-hash-audits.md)
- [The whole `7b` preset on separate machines](whole-7b-model.md)
- [Simulator seeds of release 0.6.0](simulator-seeds-of-0.6.0.md)

Up to release 0.5.0:

- [Adversaries: what they are for and what they found](adversaries.md)
- [Attack measurements, and the deadline for evictions](attack-measurements.md)
- [Attack results of release 0.4.0](attack-results-of-0.4.0.md)
- [Attack results of release 0.6.0](attack-results-of-0.6.0.md)
- [`attempts_to_evict` was too low](attempts-to-evict-was-too-low.md)
- [The baseline commit](baseline.md)
- [The checkers were weaker than the promises](checkers-were-weaker-than-the-promises.md)
- [Long clean runs on real processes](clean-runs-on-real-processes.md)
- [The key `target` crashed the worker of a custom adversary](custom-target-crashed-a-worker.md)
- [The test of an interrupted eviction did not wait for a leader](eviction-test-did-not-wait-for-a-leader.md)
- [The fault matrix did not record one of its own outages](fault-matrix-hid-an-outage.md)
- [Fault results of release 0.4.0](fault-results-of-0.4.0.md)
- [Fault tests were weakened after failures](fault-tests-were-weakened.md)
- [The history checker accepted a strike for an attacker's true upload](gross-strike-needed-no-wrong-digest.md)
- [The closed-loop harness](harness.md)
- [History checker and fault tests](history-checker.md)
- [Honest runs with random configurations](honest-stress.md)
- [Attacks written from the audit's source](independent-attacks.md)
- [The test of quiet attackers failed when known losses gave the last strike](known-losses-preempted-an-audit-test.md)
- [Late evictions in 14 simulator seeds (open)](late-evictions-in-the-simulator.md)
- [The long runs of release 0.5.0](long-runs-of-0.5.0.md)
- [Performance and fault measurements of release 0.4.0](performance-of-0.4.0.md)
- [A fair baseline from the published method](published-method.md)
- [Faults on real machines](real-machine-faults.md)
- [Refusals made a built-in attacker honest again](refusals-interrupted-an-attack.md)
- [The rejected designs on a running cluster](rejected-designs.md)
- [A local run of 0.3.0 with a removed adversary did not resume](removed-adversary-blocks-upgrade.md)
- [Removed benchmarks](removed-benchmarks.md)
- [Simulator](simulator.md)

## Open leads

Up to release 0.5.0:

- [Untried leads](untried-leads.md)
