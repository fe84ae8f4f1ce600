# The first finding did not replay (REPLAY-ORDER)

**Found by** `ReplayTest` in a whole `.ci/run`. `late-redelivery` failed as expected, but the replay of its first finding passed, and exited 2.

**Cause.** The engine repeats a host's first step after any kill of that host. In this run each cell had about one job, so all repeated steps belonged to control workflows.
The listed ones followed a restart for stale connections, between two jobs. A replay has no second job, and so no such restart. The judge ranked those findings last, but together with every finding of a control workflow,
and the tie went to an experiment that crashes no host. Jobs now start by their duration, which gave that experiment a successor on its cell.

**Fix.** A finding that needs a restart between experiments, or has no experiment, now ranks below one of a control workflow whose host an experiment restarted. No outcome changes.
A restart at the end of each replay was rejected, since it would erase the duplicates that a survived fault schedules.

**Test.** `ExperimentJudgeTest.shouldListLastAFindingThatNeedsARestartBetweenExperiments`, which fails without the fix. `ReplayTest` is unchanged.
