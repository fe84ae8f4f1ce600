# A run waited if no single coordinator reached enough agents (DOC-39)

**Found by** reading the known issues of 0.5.0.

**Symptom.** Each of two coordinators reached one of a run's two agents. The run waited until the partition healed.

**Cause.** Only the active coordinator calls agents, and a handover helps only if the standby reaches all that the run needs.

**Fix.** If no standby is better off as a whole, a healthy standby relays the calls to the configured agents that only it reaches. Every such call is a short request with a bounded body, so the relay
is one route. It adds no failure that a network lacks: epochs and sequence numbers fence a delayed call, and the relay closes its connection if the agent gives no response, since any status would count as one.
Relaying in place of every handover was rejected, because the standby would then be a second point of failure for no gain.

The agents of a main task must still reach each other and the witnesses, and the active coordinator must reach every shard.

**Test.** `LabPartitionTest.shouldFinishARunWhoseAgentsNoSingleCoordinatorReaches`, which replaces the known issue; `CallRelaysTest`.

**Cost.** One more round trip for each call to such an agent. None without a partition.
