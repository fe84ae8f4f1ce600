# OPERATOR-4: the evidence of an old agent was signed as the new release's

**Found by** an independent test of the operator's tools, during the development of 0.6.0.

**How it showed.** An agent of 0.5.0 that had missed the upgrade was healthy, and ran every task. The pass had `harnessVersion` 0.6.0 and `rulesVersion` 6, although that agent staged the experiments without this release's fixes.

**Cause.** Nothing compared the versions. Only a different schedule digest was refused.

**Fix.** An agent's health and its reply to an installation carry its version. The first makes it `version-mismatch`, so that it gets no task and the operator sees why.
The second closes the time between a restart and the next poll. The coordinator makes both checks, since an old agent makes none.

**Tests.** `NodeMonitorTest`, `RunDirectoriesTest.shouldNotUseTheInstallationOfAnotherVersion`. **Cost.** None.
