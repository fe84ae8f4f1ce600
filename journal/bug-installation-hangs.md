# A hung disk kept a run in `starting` for ever

**Found by** an independent test of the core under faults, which froze the file system of an agent that holds only cells.

**How it showed.** The run ignored its cancellation and held the other agent, and every node reported health.

**Cause.** The agent answered each poll with "still installing", and that loop had no limit. `DiskMonitor` hung in its own probe, and so recorded no fault.

**Fix.** A probe that lasts `outageTimeout` makes the node `disk-hung`, which fails its installations and keeps new runs from it. The loop also ends on a cancellation, and after 20 minutes.
The tester's run now starts without that agent. `outageTimeout` as the limit of every installation was rejected, since a build of 2 GiB can need longer.

**Tests.** `DiskMonitorTest`, `RunSealerTest`.

**Cost.** A new health state. A coordinator in it hands over to a healthy standby; the same tester had shown that one with a frozen disk kept its lease.
