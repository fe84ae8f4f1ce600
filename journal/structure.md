# Package cycles, large classes and unused code

## Problem

A design review of 0.4.0 found package cycles, ten classes with several jobs, logic that was written twice, and vague names. The redesigns of 0.5.0 replaced half of those classes, and left code without callers. Behaviour and stored formats had to stay the same.

## Cycles

A graph of the imports had six cycles: 11 packages in `cli`, 10 in `verdict`, 4 in `experiment`, and 2 each in `plan`, `evidence` and `agent`. In all but `experiment`, a root package held both what its subpackages use and what uses them.

| Module | Chosen | Rejected |
|---|---|---|
| `cli` | Eight shared classes go to `cli.common` | Moving `Main`, which the launcher and the build name |
| `verdict` | `Judge` goes to `verdict.judge`; `Summary`, `ExperimentResult` and `JudgedCells` move too | Moving the ten value types, which almost every file imports. Moving `CheckerSuite`, which would make every checker public |
| `experiment` | The `Cell` interface and its types go to `cell.api` | Moving `SupervisedCell` out, which would make `ProcessCell` public |
| `evidence` | `RecordId` and `Phase` go to `evidence.event` | Moving `EvidenceRecord`, `Recorder` and two more, with about 190 imports instead of 130 |
| `plan` | `NodeId`, `Link` and `Topology` go to `plan.topology` | |
| `agent` | `Progress` goes to `api.task` | |

`ModuleRulesTest` now forbids a cycle between any two packages, a parent and its child included.

The coordinator no longer depends on `experiment.cell` or `experiment.interpreter.state`: `HoldTimes` moved to `plan`, and the default cell limit to `AgentCapacity`. Two exceptions remain, and no move removes them:

- The coordinator uses `experiment.scheduler`, because `Job` is part of the agent's API, and the estimate plans the same jobs.
- A cell uses `verdict.experiment`, because it must apply the judge's own `SiblingRule` to know what to repeat. A copy could disagree with the judge.

## Large classes

Five of the review's ten no longer exist. `ConnectionMonitor` has 164 lines instead of 355, and `OwnershipBuilder` 232 instead of 378.

| Class | Lines before | After | New classes |
|---|---|---|---|
| `Interpreter` | 500 | 369 | `PointTracker`, `GateHolds`, `StatusPolicy` |
| `RollbackDetector` | 438 | 255 | `ReceiptComparer`, `ReceiptCopier`, `RollbackRecovery`, `NodeCalls` |
| `LinkProxy` | 313 | 203 | `RunProxy`, `CellProxy`, `ProxyResources` |
| `ProcessCell` | 401 | 345 | `CellCleaner` |
| `SupervisedCell` | 369 | 351 | `SpecialKind` |
| `Rendezvous` | 362 | 281 | `SharedFault`, `Participants` |

Methods were moved with their bodies unchanged, and no lock or thread was added. The review also objects that event loops and a polling thread share the lock of `Interpreter`. A queue would remove that, but the proxy and the gateway need each decision before they continue, so the lock stays. `ProcessFacts` (358 lines) was not split.

## Logic that was written twice

- Four copies of "reserve the targets, record the start, or else release them and skip" became `FaultLog.startFault`.
- The second `cutsOffHost` and `CellAgentFindings` were already gone.
- `NoisePeriod` and `Fact.Kind` now both count disk stalls. They stay apart: one decides whether an attempt is repeated, the other whether a loss is possible, and a merge would change verdicts.
- A search for runs of six equal lines in the harness found only constructors of records, delegations and lists of enum constants.

## Names

`RecordedExcuses`, `hasHungAlone` and `namings` took the review's names, and nine other metaphors were replaced. `FaultLanded` stays, because an event's class name is its stored type. The review's other names were gone. The manual's own terms, such as "excuse" and "doubt", stay in the code, so that both agree.

## Unused code

A count of identifiers in the sources gave mostly false positives, so a script compared the declarations in the class files with their constant pools. It found six methods, a constant and two record components, most from the probes of an earlier quiet stage. Three tests covered only those methods, and were deleted with them. Every option and configuration key is read. Events that only old bundles contain stay, and so do short overloads that only tests call.

## A flaky test

At a load average near 800, `RollbackDetectorTest` failed after its assertions had passed. A node's handler outlives its server, and stored a periodic copy while JUnit deleted the directory. The first suspect was the split, but the order of closing was unchanged. The test now retries the deletion.
