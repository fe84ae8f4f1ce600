# Violations beside a fault pass (J3)

**Found by** the simulator. It is still open. On seeds 2,000,001 to 2,050,000, 2,611 violating steps passed. They were grouped by mutant and excuse, and only a few histories were read.

## Classes that records can tell apart

These are fixed: [a loss before the step was due](bug-loss-before-wait-ended.md), [queue time as a step timeout](bug-queue-time-as-step-timeout.md), and two more.

- **A reset long before the execution began.** When the owner ran the step again, the loss was dated at its own gate's opening, so its late start went unnoticed. A proof now measures from the reset.
  The test is `StoreLinkRulesTest.shouldNotProveByAResetTheLossOfAnExecutionThatBeganLongAfterIt`.
- **A displaced owner that skips its wait** was taken for an engine with early timers. The test is `StepTriggerTest.shouldNotExplainADisplacedOwnerThatAloneSkipsTheWait`.

## Classes with a correct twin

Each pair differs only in what the store did, which the proxy cannot read. `LossGuard` makes the twin of a mutant: it takes the defect's action only after a real loss, and otherwise behaves correctly.
On seeds 1 to 10,000, 203 violating histories pass, and 69 of them equal their twin's in every record and timestamp. Those include each of the 13 guarded mutants and each kind of loss; `TwinTest` keeps one of each.
The guard knows fewer losses than the rule, and one unguarded step changes the whole history, so the other 113 of these mutants are not shown either way. The remaining 21 belong to the two racy claims and to the displaced owner
that continues, whose twins would need an earlier claim than the simulated store grants. They are still only argued.

| Steps | Records | Correct engine | Broken engine |
|---|---|---|---|
| 1,424 | A's connection breaks or its attempt fails; A sends; the step runs again | The completion write was lost, and the step is released | The write succeeded, and a second waiter or a retry runs the step |
| 650 | A is held for *T* around its step; B runs it | A had claimed the step, and the hold ended its lease | A sends no heartbeat, or goes on to a step that it had not claimed |
| 307 | A sends, and exits within *T*; B runs the step | A died before its completion write | The write succeeded, and recovery queues the step anyway |
| 198 | A host is lost; an ungated step is abandoned | That host had claimed it | No host had |
| 32 | `stepTimeout` can have passed; the step runs again | The owner was slow to begin | The claim was late, and doubled |

Experiments separate the twins by moving the fault: a slow step with no fault, a crash after settlement, a gated step. A defect that shows only within such a window passes.

All 203 were grouped again by mutant and excuse, and about 20 of the least plausible were read. One pattern looked separable: a step begins while the held message that excuses its late start is still held (seeds 982 and 3736).
A prefetcher whose renewal is held does the same, so the rule stays.

**A lead.** An early twin ran its body again after each lost reply without asking the store, and failed when one fault discarded two of its replies (seed 5833): one reset excuses one repeat. It could not have known that its write was lost, so it was no correct engine.
A real engine that reruns a body at once after each cut request passed the scenarios: its request failed only when the fault ended, so it repeated once for each fault.

**Rejected.** Requiring a message that names the workflow between the trigger and an outage. An engine that claims by its own key sends none, and would be blocked.

The simulator gained waits and three mutants, so its passing share is not comparable with the earlier 19%. `LeaseSimulationTest.knownIssueSomeViolationsBesideAFaultPass` expects the failure.
