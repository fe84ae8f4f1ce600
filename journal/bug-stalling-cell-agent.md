# A stalling cell-only agent used up the experiments' attempts

**Found by** an independent test of the lab under faults.

**Symptom.** An agent that holds only cells was stopped for 2 s in every 3 s. A correct engine was `runner_blocked` with `experiment-disturbed`, whereas it passed when that agent was lost.

**Cause.** No single stall was long enough for a drop. The scheduler counted each disturbed attempt, and could give all six to the same agent.

**Fix.** Such an attempt is not counted, and that agent does not get the job again. An agent whose remaining jobs all exclude it has finished.
The exception is a retry after agent 0 has stopped asking for jobs, which might otherwise have no agent. Dropping the agent after several stalls was not tried: it needs a threshold, and discards the attempts that landed.

**Tests.** `ExperimentSchedulerTest.shouldLeaveEveryAttemptToOtherAgentsIfCellAgentAlwaysStalls` and `shouldRetryOnStalledCellAgentIfFirstAgentHasFinished`.
