# Violations beside a fault pass (J3)

**Found by** the simulator. It is still open. On seeds 2,000,001 to 2,050,000, 2,611 violating steps passed. They were grouped by mutant and excuse, and only a few histories were read.

## Classes that records can tell apart

These are fixed: [a loss before the step was due](bug-loss-before-wait-ended.md), [queue time as a step timeout](bug-queue-time-as-step-timeout.md), and two more.

- **A reset long before the execution began.** When the owner ran the step again, the loss was dated at its own gate's opening, so its late start went unnoticed. A proof now measures from the reset.
  The test is `StoreLinkRulesTest.shouldNotProveByAResetTheLossOfAnExecutionThatBeganLongAfterIt`.
- **A displaced owner that skips its wait** was taken for an engine with early timers. The test is `StepTriggerTest.shouldNotExplainADisplacedOwnerThatAloneSkipsTheWait`.

## Classes with a correct twin

Each pair differs only in what the store did, which the proxy cannot read. The twins are argued, and were not run side by side.

| Steps | Records | Correct engine | Broken engine |
|---|---|---|---|
| 1,424 | A's connection breaks or its attempt fails; A sends; the step runs again | The completion write was lost, and the step is released | The write succeeded, and a second waiter or a retry runs the step |
| 650 | A is held for *T* around its step; B runs it | A had claimed the step, and the hold ended its lease | A sends no heartbeat, or goes on to a step that it had not claimed |
| 307 | A sends, and exits within *T*; B runs the step | A died before its completion write | The write succeeded, and recovery queues the step anyway |
| 198 | A host is lost; an ungated step is abandoned | That host had claimed it | No host had |
| 32 | `stepTimeout` can have passed; the step runs again | The owner was slow to begin | The claim was late, and doubled |

Experiments separate the twins by moving the fault: a slow step with no fault, a crash after settlement, a gated step. A defect that shows only within such a window passes.

**Rejected.** Requiring a message that names the workflow between the trigger and an outage. An engine that claims by its own key sends none, and would be blocked.

The simulator gained waits and three mutants, so its passing share is not comparable with the earlier 19%. `LeaseSimulationTest.knownIssueSomeViolationsBesideAFaultPass` expects the failure.
