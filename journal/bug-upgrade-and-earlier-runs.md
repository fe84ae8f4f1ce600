# An upgrade skipped a rerun, and ran a manifest that it refuses

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| A reading of the code | A run in its last attempt stayed `runner_blocked` after an upgrade had aborted it | The abort counted against `limits.reruns` | A `runner_blocked` run that an earlier version started is always rerun | `LabUpgradeTest`, with `reruns: 0`; `OutdatedVerdictsTest` |
| An independent test of the operator's tools | 0.4.0 passed a build that 0.3.0 had queued, whose built-in Redis syncs nothing | Only an upload validated the manifest | A stored manifest is validated at each submission, and before a run is planned | `StoresTest.shouldRejectAQueuedRunWhoseManifestIsNoLongerValid` |

**Cost.** At most one more run for each upgrade.
