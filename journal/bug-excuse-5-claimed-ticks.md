# EXCUSE-5 and DOC-9: `claimsAhead` let one hold excuse every later tick

**Found** with a model of a public bug report (EXCUSE-5), and by reading the limits (DOC-9).

**Symptom.** A scheduler added its triggers again after a hold of 3.3 s, and ran every later tick twice. The run was `blocked` with the advice to declare `claimsAhead: true`, and that declaration excused the duplicates.

**Cause.** With the setting, a tick's claim had no lower bound but the schedule's creation, and an execution that starts when it is due is never late. So the held host could have claimed, and lost, every future tick.
The test of the setting also confirmed all three kinds of wait by any one.

**Fix.** A disturbance excuses no tick that is due more than a period, and more than a lease, after its end. The advice is withheld if it would not explain the schedule's later ticks.
A kind of wait that the test did not confirm blocks the run if a repeat needs the setting for it.

| Option | Why not |
|---|---|
| Bound the claim by the previous tick | An engine that reads several ticks ahead would have "claimed" during its own pause, and failed for a tick that fell due in it |
| The same bound for timers and signals | An owner that sleeps through its timer without a request is what the setting declares |
| Demand that every declared kind is confirmed | It blocks an honest engine that claims only its timers ahead |

**Tests.** `StepTriggerTest` and `DeclarationCheckersTest`. `effectively-once-restored-trigger` was `blocked` with that advice in one of two replays on 0.5.0. It now fails on 3 of 3 seeds, without it.
The variant `effectively-once`, DBOS, db-scheduler and Quartz pass the same pause.

**What remains.** Hosts that poll less often than every half lease still confirm a false declaration (`knownIssueSlowPollsConfirmAFalseClaimsAhead`). A control whose host is lost at the start of the wait should separate the two, and is not built.

**Cost.** No experiment. A cell is read once more only if a kind of wait is unconfirmed and has a repeat.
