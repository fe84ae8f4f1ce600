# Faults that a pass does not need (D9 to D12, D14)

**Found by** a review of the documents.

**Symptom.** A run could pass although a listed fault had never been applied.

**Fixed.**

| Before | Now |
|---|---|
| The single faults among the fixed sequences were optional: a crash of every host, a stop of another, and those that last for `recoveryDeadline` | Required, like every other single fault |
| An optional experiment was lost if the engine stalled before both attempts | It gets 6, and one of them must be without a stall. Clock faults are exempt, since libfaketime can stall a correct engine |
| An optional experiment whose point was missed got one attempt | Two |
| No fault at a message was required if the engine used its own keys | Required as for any other engine, if the protocol is framed |
| Under TLS every message looked like idle traffic, so none was a point | The executor's first exchanges on each side of a gate are points: [bug-unstaged-points.md](bug-unstaged-points.md) |
| Every sequence of several faults was optional | `FaultSequences.reachesLaterPoints` requires those that no correct engine can avoid. Among them are the ones for an unfenced release, a fail-open claim and a lost outbox |

**Tests.** `EnumeratorTest.shouldRequireEverySingleFaultAtADeterministicPoint` and `ExperimentJudgeTest.shouldNotPassIfTheEngineStalledBeforeEveryAttemptAtOptionalExperiment`.
`ExperimentSchedulerTest.shouldRetryByStatus` expects the higher limits. `shouldAwaitNoSuccessorOfPausedHostWithoutTakeover` admits the pause for `recoveryDeadline`, which is now required and awaits no successor.

`EnumeratorTest.shouldRequireSequenceWhosePointsEveryCorrectEngineReaches` and `shouldRequireFaultsAtFramedMessagesThatDoNotNameTheWorkflow` cover the last rows.

The first rule required too much, and a tester showed two correct engines that it always blocked. One keeps its lease over peer links during a partition, and one recovers 8 s before it is ready.
Those sequences are optional again: `shouldNotRequireSequenceThatNeedsASuccessorAfterAPartitionOrAReadyHost`.

**Cost.** One more attempt for each optional experiment whose point is missed.

## What the lab alone could drop (D12, D14, J22)

| Before | Now | Test in `ExperimentJudgeTest` |
|---|---|---|
| A stall used up one of an optional experiment's two attempts, and an unfinished attempt counted as undisturbed. In one certification, 6 of the 33 experiments that missed a point landed at the second attempt | It needs two undisturbed attempts, in the scheduler and in the judge | `shouldNotPassIfTheLabLeftAnOptionalExperimentOnlyOneAttempt`, and `ExperimentSchedulerTest.shouldNotCountDisturbedAttemptAtOptionalExperiment` |
| A build that a clock fault fails was certified on an agent without libfaketime, and a replay there confirmed its fix | Both are `runner_blocked`. `effectcert run` refuses a certifying profile at once | `shouldNeitherCertifyNorConfirmAFixWithoutLibfaketime`, and `PreflightTest` |
| The judge trusted the plan | Without a filter or a sample, each traced point of the plain workflow needs a planned single fault | `shouldNotPassIfThePlanOmitsATracedPoint` |
| No sequence of an error, a slow step and a crash was required, since a host may exit upon any error | Those that begin at the first gate and put no host under a fault are. The third point is waived only if a host did exit by itself | `shouldWaiveAThirdPointOnlyIfAHostExitedByItself` |

With the newly required experiments selected, the `effectively-once` variant, `correct-crash-only`, `base-outbox`, the engine that is ready 8 s late and db-scheduler passed.

A tester then showed that the scheduler counted the undisturbed attempts of a dropped agent, and the judge did not. With a stall, a correct engine was `runner_blocked`.
They are now repeated: `ExperimentSchedulerTest.shouldGiveOptionalExperimentTwoAttemptsOnTheRemainingAgents`.

**Cost.** A certifying run needs libfaketime on every agent.

## Periodic messages, clocks and time zones (D10, J22)

**D10.** A fault at a message that may not recur got two attempts, and a required one six. A message that comes in 70% of the runs thus missed 9% of its faults. A single fault there now gets six too,
which leaves 0.07% (`ExperimentSchedulerTest.shouldRetryByStatus`). Requiring it would apply no further fault. It would only block after six misses, and then a broken engine and its
correct twin have the same records, since neither sent the message. That attempt was made, and blocked a correct engine (80fde609). The cost is up to four more fault-free workflows for each such experiment.

**The zone.** Schedules ran only east of UTC, where a local time that is taken for UTC lies in the future. A Redis engine that compares the two at start-up, and so repeats ticks only west of UTC, passed.
Six required outages now run at -09:30, and it fails (`CapabilityEnumeratorTest.shouldRequireOutagesOfAScheduleWestOfUtc`). Alternating the zones was rejected, since it would halve the faults in the east.

**Late duplicates.** Take a Go engine with an hourly rescuer, or one whose thread sleeps for the hour, and a twin without the defect. Neither reads the shifted clock, so both leave the same records until
the hour has passed. Requiring the clock faults would block both, Temporal among them, and detect nothing. The same holds for a step timeout above every hold, and for the next change of daylight saving time.
A longer `quietFloor` or `recoveryDeadline` moves that bound, but no finite run removes it. Shifting a Go program's clock needs a tracer or a virtual machine, which was not tried.

**Open.** `EnumeratorTest.knownIssuePassDoesNotNeedEveryFault` shows the first three.

| Still optional | Why requiring it is wrong |
|---|---|
| Faults at background or unreadable messages | They blocked a correct engine when they were required (80fde609) |
| The other points after a fault | Four correct blind engines ran all sequences, and each missed some twice. An `at-most-once` one has no second execution, a draining host ran the next step itself, and a dropped renewal came after the next gate |
| Clock faults | No Go program reads the shifted clock, so none could pass. A profile that does not certify also passes without libfaketime, and its certificate says so |
| An action with nothing to act on, twice | A host without a connection cannot have one reset |

The judge does not enumerate again, so that a bundle needs no later planner. It therefore misses an omitted action at a point that has others.
