# A coordinator that was cut off from the agents aborted their runs

**Found by** a reading of the code, and an independent test of the lab under faults.

**How it showed.** With a partition between the active coordinator and the agent alone, a correct engine's run ended `runner_blocked` after `outageTimeout`, although the standby reached every node.
Cut off from the second shard alone, it signed `runner_blocked` over a truncated export, although the shard held a duplicate.

**Cause.** The lease depends only on the registry, and to one observer a partition looks like a dead agent.

**Fix.** While an agent or a majority of a shard is silent, `PartitionDetector` asks each healthy standby which agents and shards it reaches, and then probes them again itself. If the standby's set is strictly larger, the coordinator ends its epoch and lets the others go first.
Giving up the lease whenever an agent is silent was rejected: a dead agent would cause a takeover every few seconds, and no run would reach its timeout.

The first version asked the standby only directly. An independent test cut that link too, and left one witness, through which the lease was still renewed. A witness now relays the question to a standby that is silent.

**Test.** `LabCoordinatorFaultTest.shouldHandTheLeaseOnlyToAStandbyThatReachesMoreNodes`.

**Cost.** One more health request to each agent and witness every 500 ms during such an outage. The detection takes up to 10 s, so a shorter `outageTimeout` aborts the run first.

## Coordinators that reach different agents

Neither set was larger, so a run was aborted although the standby reached all that it used. The shards and the agents with hosts are now compared first, and the other agents only if those are equal
(`LabPartitionTest.shouldHandTheLeaseToTheCoordinatorThatReachesTheAgentInUse`).

**What remains.** If each coordinator lacks an agent that is in use, a handover would only abort other runs. The active one keeps the lease, and the runs on the agent that it lacks are `runner_blocked` and rerun
(`LabPartitionTest.knownIssueRunIsAbortedIfNoCoordinatorReachesAllAgentsInUse`). A fix would relay every call and download through another node, and was not built.

## An API port that alone is unreachable

**Found by** a reading of the code. With that port's packets dropped, the coordinator kept renewing its lease, and no client was served.

Every 2 s it now asks each healthy standby to connect to its API. After five failures in a row it hands over, if it reaches that standby's API and the standby reaches all of its nodes.
So a firewall that hides both APIs from the other coordinator causes no handover. The test is `LabPartitionTest.shouldHandTheLeaseToAStandbyIfOnlyTheApiIsUnreachable`.
The cost is a TLS handshake for each probe. No node can see a fault that affects only the clients' network.
