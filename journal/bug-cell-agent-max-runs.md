# `maxRuns` had no effect on an agent that holds only cells

**Found by** an independent test of the lab's limits: such an agent joined every run, and showed as idle.

**Cause.** `NodeMonitor` counted a run on an agent only if it had hosts there.

**Fix.** It counts every run with a share on that agent.

**Test.** `NodeMonitorTest`.

**Cost.** A run that finds such agents full runs its experiments without them.
