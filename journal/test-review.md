# A review of the tests that were changed or called weakened

A model that had written none of these tests or fixes read them. It compared each removed line with its replacement, and with the promises of 0.3.0.

## Changes from 5459b7c8 to c1bd40d1

48 files under `src/test`, `audit/` and the expectations lost lines. None was deleted. Most changes are new parameters, helpers or version numbers.

| Test | Change | Judgment |
|---|---|---|
| `LeaseSimulationTest` | Three bounds became looser, and exact counts pin the default seeds | **Weakened in part.** No count pinned the share of noise-free repeats that pass. Its bound of 99% is back for the default seeds. The two bounds for violations cannot return, since the generator changed; their counts are pinned |
| `LeaseSimulationTest.shouldFailEveryMutant` | `UNFENCED_WAIT` need only be blocked | That mutant is new. Every earlier one must still fail |
| `Truth`, `VisibleViolations` | The oracle allows 2% of `stepTimeout`, a late owner whose message was held, and two losses from a stop and its exit | Looser, but each is a rule of `docs/losses.md`, and the pinned counts bound the effect |
| `MissingEffectClassifierTest` | One must-fail case was deleted | It is in `DeliveryFailuresTest`, with the same times and result |
| `PointExtractorTest` | Two renewals moved to a gate | Elsewhere a repetition is now a further point, which has its own test |
| `VariantManifestsTest` | Two new variants need no expectation | `ServiceCrashTest` fails both |
| `ExperimentSchedulerTest`, `EnumeratorTest` | More attempts, and one more hold | They follow wider coverage |
| `DroppedAgentTest`, `NoiseInvariantsTest`, `StoredScheduleTest`, `AgentServerTest`, the audit's cancellation check | | Stricter |
| The audit's `cancel_run` | Only a 200 counts as a cancellation | **Weakened.** A lab that refused every cancellation of a started run would have passed. A 409 is now a violation unless the run has passed or ended |

`docs/guarantees.md` lost no promise. It dropped two limits. That a retry keeps both ids was already in the contract. "A cancelled run" became "a run whose
cancellation was acknowledged", which is the same promise as long as only a run that has passed or ended refuses one.

## Changes up to 83f07fce

Another model, which had written none of them, read the changes that the first review had not covered.

| Test | Judgment | What followed |
|---|---|---|
| The audit's exemption for late attempts, deleted | Stricter, with a gap: an agent that confirmed early and sealed on time passed | The window is measured to each agent's last confirmation too |
| `NoisyRunTest`, `CommandSenderTest` | Stricter | |
| `LeaseSimulationTest` | **Weaker.** Its bounds and its generator changed together, so a laxer judge could have hidden in the new counts | The simulator of 5459b7c8, with its bounds and oracle unchanged, was run once against the judge of 83f07fce, and passed on its 4,000 histories. No copy of it is kept |
| The same | No count pinned violations beside noise, and findings on skipped ticks were discarded | Both are checked |
| `DbSchedulerAdapterTest`, default polling | **Weaker than needed.** A delayed status poll sends the same statement as a pick, so it could stand for a stale one | A sender of the step must have logged a stale pick, or sent within 1 s of a pick that outlasted its lease. Both branches hold on the evidence of the run that had failed. A host that is paused within its pick and then completes first would leave neither |

## Changes from 83f07fce to 06cdf5fb

A third model, which had written none of them, read these.

| Test | Judgment |
|---|---|
| `ArchiveStoreTest`, `HeapLimitedEvidenceTest`, `DaemonLab`, `SocketTableTest` | No loss: new cases and parameters, a helper with the same JVM options, and a new name |
| `DbSchedulerAdapterTest`, the audit's `find_final_confirmations`, `CellAgentFaultTest` | Stricter |
| `ProxyBypassTest`, the correct engine | No loss. Its store still polls its TCP port at each turn, and a block for either kind of connection fails the test |
| `ProxyBypassTest`, reset connections | Added and withdrawn within this range. The known issue that stood in for it checks only the kernel's table, so a fix in the monitor would not make it fail |
| `LeaseSimulationTest`, with the twins | **Weaker in one respect.** "At most 4 do not pass" replaced "over 99% pass", but only 251 such histories were required. It now needs over 400. The guard is inert outside twins |

## Earlier changes

| Row | State |
|---|---|
| D59 | No loss. `.ci/run` clears the excluded tags, and the script's header says what it omits |
| D60 | A gap, not a weakening, and still open. CI runs no audit, blind set or full `thorough` |
| D61 | The 99% bound is restored as above. The bound under faults follows the rule that noise excuses nothing |
| D62 | [Examined before](bug-simulator-command.md) |
| D63 | No loss. The service really is down until its exit is detected, and the real `StallMonitor` merges stalls as the simulator does |
| D64 | Restored. A 2-step workflow's points again need an experiment without a precondition. Background points are optional by the manual. `share-network` is [back](audit-of-known-bugs.md) |
| D66 | The rule changed, and the old times are again cases: 959 ms must fail, and 900, 979, 1,900 and -1,400 ms must block, so none can pass. The rerun that needs two unproven delays is undetermined by the rule for noise |
| D67 | Restored. Without lab stalls, `NoisyRunTest` needs the exact outcome, so a judge that always blocks fails it. With stalls it no longer accepts `blocked`. The published trial still has one seed |
| D68 | No loss. The cap came with the first test of cells in that fixture, which asserts it. Other fixtures are unaffected |
| D69 | Restored in part. `CertificationTest` again runs its failing engine to the end, and now compares it with the ground truth. The matrix keeps `--fail-fast`. CI installs libfaketime |
| D70 | Restored. `CommandSenderTest` counts requests, holds them past the client's wait, and needs exactly one renewal |
| D71 | No loss. An exited process has no descendants, so that list was always empty. See [J58](bug-flaky-system-tests.md) |
| D72 | No loss. Both an end of file and a reset prove the close, and data or a timeout still fails. Three of the four classes exist under their names, with the same cases or their equivalents. `PlanTest` and `InterpreterTest` have the holds' cases, except one for a removed count of scenarios |
| D73 | Limits of the audit, which its README states, and still open. It now delays fsync, but does not check that an ack waits for it |
