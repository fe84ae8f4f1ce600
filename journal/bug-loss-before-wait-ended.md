# A loss before a step was due excused its duplicate (N1, N2, L6)

**Found by** independent tests of the verdict (signals, ticks) and reading (timers, branches). Labels are model-labelled.

**Symptom.** An engine that registers a second waiter after a reconnection passed with 9 forbidden duplicates. One whose displaced owner runs the step after its wait passed with 15.

**Cause.** A step's earliest claim followed only its dependency or the submission, so any fault in the wait counted as a loss of the step after it. With `stepTimeout`, the
wait itself counted. The simulator had no waits.

**Fix.** For a proof, `StepWait` bounds the claim by the first signal, the dependency plus the timer, or the tick's due time. Cells record the last two as `TimerDeclared` and `ScheduleDeclared`.
The same bound applies to an abandonment. An engine that ran the step before that time is not bound by it. Two related rules changed:

- Completing a step claims no step that is not yet due. A host that was cut off in the wait gets the step only when the fault ends.
- A retry follows the gate entry of the execution that failed, unless its own host was delayed then.

**Withdrawn.** At first the bound also made such a repeat fail. A second reading showed a correct engine that claims its timer step ahead, as a look-ahead scheduler does, and it failed. Its records are those of the
displaced owner above, so a loss in the wait now leaves doubt. That engine is blocked, although 0.3.0 passed it.

A finished branch at first settled while it waited for its sibling. That failed an engine that records branches only at their join, which the contract permits: a step settles once a dependent step has begun.
The rule was removed. An engine that forgets a finished branch in a crash behaves exactly like that one.

**Still blocked.** Workflow ids in the traffic do not separate the engines. The second waiter's host named the workflow throughout the wait, and ran the step again 180 ms after the first effect. So does an owner that
claimed ahead and learns of the reset at its completion write. All ticks of a schedule share one id. Holding the gate would not help either, since the two executions do not overlap.

`TwinTest` runs such pairs. On seed 195104 a second waiter leaves exactly the records of a correct owner that claimed the step ahead and lost it in a reset. In the first 10,000 seeds, all 28 violating histories of the displaced
owner equal those of the engine that claims ahead. So `fail` would be wrong for one of each pair and `pass` for the other. The doubled tick after a re-election (N2) has no twin of its own.

**Rejected.** Putting failed bodies into the order of executions: an engine that hedges bodies and sends one effect would fail.

**Tests.** `StepTriggerTest`, of which 20 cases failed before. The simulator has signals, timers, ticks, failed bodies and held messages, and three mutants for them.

| Run | Before | After |
|---|---|---|
| Second waiter | `pass` | `blocked` |
| Displaced owner | `pass` | `blocked` |
| The same engine without a defect | | `pass`, 29 repeats |
| `reference:effectively-once`, all experiments on capabilities and branches | | `pass`, 146 repeats |

BullMQ 6.9.14 failed the same experiments once, by a duplicate that no rule excuses:
after a reset, its client sent the creation of a schedule again, and an undisturbed host ran one tick twice.

**Cost.** Two event types. Timers and ticks in older bundles keep the old bound.
