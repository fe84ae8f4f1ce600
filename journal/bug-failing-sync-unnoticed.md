# An agent or a coordinator did not notice a failing fsync

**Found by** an independent test of the lab under faults.

**Symptom.** A node's file system was on a thinly provisioned volume whose pool was full, so writes succeeded and fsync failed. The agent stayed `ready`, and correct engines got a signed `blocked`, which is never rerun.
The coordinator stayed `active`, and published nothing although a standby was healthy.

**Cause.** `DiskMonitor` wrote its probe without a sync. `DiskProbe` syncs, but looks only for delays.

**Fix.** `DiskMonitor` also syncs a new file four times a second. The sync has its own thread: on the first one, it would delay the check of free space while a build fills the disk.

**Test.** `DiskMonitorTest.shouldReportASyncThatFails`. On the real volume, the agent's runs are now `runner_blocked`, both at the start and under load, and the coordinator hands over.

**Cost.** Four syncs a second on each agent and coordinator. A fault that begins and ends between two of them goes unnoticed.

## A sync that hangs

A lead from the independent tests of 0.4.0: only the thread without a sync was watched for a hang, so a coordinator whose fsync alone hung stayed healthy, and so kept its lease.
A sync probe that lasts `outageTimeout` is now `disk-hung` too, also on an agent. `DiskMonitorTest.shouldReportASyncProbeThatAloneHangs` blocks that probe with a FIFO; no real fsync was made to hang.
