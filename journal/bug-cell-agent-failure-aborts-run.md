# The failure of an agent that holds only cells aborted a correct run

**Found by** an independent test of the lab under faults, in three forms.

| Fault | Cause | Fix |
|---|---|---|
| Lost before the assignment | Only the phases could drop an agent | The others are assigned, and agent 0 then records the drop |
| Cut off from the witnesses | That timeout named no agent | It names the agent, as does the timeout for progress |
| Paused for 20 s in `quiet` | The pause restarted its window after the drain deadline | If only such agents are late, and the coordinator saw a slow poll or witness or has taken over, they are dropped |

**Not chosen.** Extending the deadline after a stall would let noise save an engine that is not quiet in time. Dropping every late agent would discard such an engine's only evidence.

**Tests.** Four in `PhaseDriverTest`, and `CellAgentFaultTest`. `CoordinatorTakeoverTest` now also changes the coordinator in the stage `experiments`.
Five real runs with eight such agents failed one of them in each of `starting`, `hosts`, `races`, `scenarios`, `load`, `experiments`, `quiet` and `judging`: by a kill, a pause, and a partition from the witnesses, from agent 0 and from every node. All passed.

**Still open.** No agent can be dropped once agent 0 has committed the seal or passed the drain deadline, because agent 0 can no longer record that or repeat anything. A failure in the milliseconds between the two commits gives
`runner_blocked` and a rerun (`PhaseDriverTest.knownIssueCellAgentLostAfterTheDecisionToSealAbortsTheRun`). Committing such agents first would keep them from repeating another's experiments if agent 0 then refuses.

**Cost.** A pause in `quiet` that outlasts the drain deadline repeats that agent's experiments.
