# An agent was backed off although no other could take the task (QUEUE-10)

**Found by** a tester of 0.5.0.

**Symptom.** After a restart of the only agent with hosts, the run waited for `outageTimeout`.

**Cause.** Any other agent counted as an alternative, even one with `maxHosts: 0`.

**Fix.** `MainPlacer` ignores the backoff unless the other agents can hold the run's groups.

**Test.** `AdmissionTest.shouldBackOffFromAnAgentOnlyIfAnotherCanTakeTheMainTask`.

**Cost.** None.
