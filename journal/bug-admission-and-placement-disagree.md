# Admission and placement disagreed (QUEUE-1)

**Found by** the deadline day on 24 agents.

**Symptom.** A run was "running" for 552 s with no room. `status` showed agents at 100 of 64 hosts, and gave finished runs agents that they had not used.

**Cause.** `MainPool` and `MainPlacer` each placed the run, with different rules.

**Fix.** [One placement](one-placement.md). A run's record gets its agents from its main task.

**Test.** `AdmissionTest` compares every admission with the placement that follows; `DeadlineDayTest` bounds the time between them; the simulation has the properties `CAPACITY_RESPECTED` and `WAIT_EXPLAINED`.

**Cost.** One registry write for each main task.
