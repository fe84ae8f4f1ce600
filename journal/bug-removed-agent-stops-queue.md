# Removing an agent stopped the queue (QUEUE-2)

**Found by** a tester of 0.5.0.

**Symptom.** A run that fitted the remaining, idle agent stayed queued, with no `problem`.

**Cause.** A run that waited for the removed agent still counted on the agents of its admission.

**Fix.** Only leases take room, and a run that does not fit the lab delays no other. Every queued run shows why it waits.

**Test.** `AdmissionTest.shouldAdmitARunWhileAnotherWaitsForARemovedAgent`.

**Cost.** None.
