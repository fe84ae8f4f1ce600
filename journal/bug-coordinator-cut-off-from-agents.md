# A coordinator that was cut off from the agents aborted their runs

**Found by** a reading of the code, and an independent test of the lab under faults.

**How it showed.** With a partition between the active coordinator and the agent alone, a correct engine's run ended `runner_blocked` after `outageTimeout`, although the standby reached every node.
Cut off from the second shard alone, it signed `runner_blocked` over a truncated export, although the shard held a duplicate.

**Cause.** The lease depends only on the registry, and to one observer a partition looks like a dead agent.

**Fix.** While an agent or a majority of a shard is silent, `PartitionDetector` asks each healthy standby which agents and shards it reaches, and then probes them again itself. If the standby's set is strictly larger, the coordinator ends its epoch and lets the others go first.
Giving up the lease whenever an agent is silent was rejected: a dead agent would cause a takeover every few seconds, and no run would reach its timeout.

The first version asked the standby only directly. An independent test cut that link too, and left one witness, through which the lease was still renewed. A witness now relays the question to a standby that is silent.

**Test.** `LabCoordinatorFaultTest.shouldHandTheLeaseOnlyToAStandbyThatReachesMoreNodes`.

**Cost.** One more health request to each agent and witness every 500 ms during such an outage. The detection takes up to 10 s, so a shorter `outageTimeout` aborts the run first. Two coordinators that reach different agents do not hand over.
