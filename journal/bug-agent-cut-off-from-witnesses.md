# An agent that was cut off from the witnesses received every rerun

**Found by** the independent tests of 0.4.0, as a lead.

**How it showed.** The agent stayed `ready`. If it had the most free hosts, a run and its rerun were both placed on it while another agent was idle. A first attempt with two equal agents did not show it.

**Cause.** An agent's health depended only on its disk.

**Fix.** Each agent probes every witness, and reports those that have been silent for half of `outageTimeout`. The coordinator shows it as `witnesses-unreachable`, and places no run on it, if it lacks a majority that the coordinator reaches.
The coordinator decides, so that neither an outage of a shard nor a removed shard in the agent's config makes the agent unhealthy. Only preferring another agent for a rerun would not help while the others are busy.

**Test.** `LabPartitionTest.shouldPlaceNoRerunOnAnAgentThatIsCutOffFromTheWitnesses`.

**Cost.** One request a second from each agent to each witness. The agent's own `/health` does not show the state.
