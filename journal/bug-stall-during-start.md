# A stall of the lab during a start was blamed on the engine

**Symptom.** Two agents were partitioned for 8 s while hosts with a `startTimeout` of 6 s started. The run was `blocked` with `engine-not-started`, and the lab did not rerun it.

**Cause.** The judge charged a blocked row to the lab only for a stall of `barrierTimeout`, 10 s, as if that were the harness's shortest wait. But a start has no safe length of stall:
the host may need all but one second of its timeout, and one that exits when its store does not answer uses up its three attempts in 1.5 s.

| Option | Result |
|---|---|
| Lower the threshold to `startTimeout` | Fixes the example, but neither of those two cases |
| Stop the `startTimeout` during a stall | A host whose first query failed can stay alive and never become ready |
| Charge any overlapping stall to the lab, in the judge alone | Sound, but on a busy machine an engine that cannot start gets `runner_blocked` after one stall, and a correct one loses its run |
| Repeat a disturbed start, and let the judge see the last round | Chosen |

`StartRetries` waits for the stall to end, kills the process and starts it again, for up to three rounds. It applies to every start: of hosts and services, in cells, and after a fault.
When it gives up, it records the last round's period as `StartFailed`. A stall of that agent, or of any agent's disk, that overlaps the period makes a blocked row `harness-stalled`.

The threshold for other stalls is now the shortest of `barrierTimeout`, the progress timeout and the drain deadline, since a profile can order them in any way.

**Cost.** A failed start is reported two stall thresholds later.

**Tests.** `LabAccidentTest.shouldStartHostsAgainAfterAPartitionBetweenAgents` and `shouldBlockAnEngineThatCannotStart`, `StartRetriesTest`, and `LabStallTest.shouldChargeAFailedStartToAShortStallThatOverlapsIt`.
