# Faults that a pass does not need (D9 to D12, D14)

**Found by** a review of the documents.

**Symptom.** A run could pass although a listed fault had never been applied.

**Fixed.**

| Before | Now |
|---|---|
| The single faults among the fixed sequences were optional: a crash of every host, a stop of another, and those that last for `recoveryDeadline` | Required, like every other single fault |
| An optional experiment was lost if the engine stalled before both attempts | It gets 6, and one of them must be without a stall. Clock faults are exempt, since libfaketime can stall a correct engine |
| An optional experiment whose point was missed got one attempt | Two |

**Tests.** `EnumeratorTest.shouldRequireEverySingleFaultAtADeterministicPoint` and `ExperimentJudgeTest.shouldNotPassIfTheEngineStalledBeforeEveryAttemptAtOptionalExperiment`.
`ExperimentSchedulerTest.shouldRetryByStatus` expects the higher limits. `shouldAwaitNoSuccessorOfPausedHostWithoutTakeover` admits the pause for `recoveryDeadline`, which is now required and awaits no successor.

**Cost.** One more attempt for each optional experiment whose point is missed.

**Open.** `EnumeratorTest.knownIssuePassDoesNotNeedEveryFault` shows the first four.

| Still optional | Why requiring it is wrong |
|---|---|
| Faults at hidden messages | Under TLS every message has one shape, so nothing names a point |
| Faults at background messages | They blocked a correct engine when they were required (80fde609) |
| A point after a fault | A correct `at-most-once` engine has no second execution to reach it |
| Clock faults | No Go program reads the shifted clock, so none could pass |
| An action with nothing to act on, twice | A host without a connection cannot have one reset |

The judge does not enumerate again, so that a bundle needs no later planner. The audit checks the planner instead.
