# STAGE-6: the crash of all hosts never lost power

**Found by** an independent test of the verdicts.

**Symptom.** An exactly-once engine whose hosts replicate its state among themselves, and never sync it, passed. The verdict said that every loss of power had landed.

**Cause.** `PowerLossEnumerator` listed the crashes that it repeats, and the crash of all hosts was not among them. It also looked only at the plain workflow of two steps.

**Fix.** Every outage, of the services or of all hosts, now also runs as a loss of power. Outside the plain workflow that holds for the points at the gateway and in a wait, since an engine may store a timer, a signal or a join less durably than a step.

**Test.** `EnumeratorTest.shouldRequireTheCrashOfEveryHostAsALossOfPower`. The finder's engine now fails with `repeated-effect`. In `combinations.yaml`, `unsynced-directory` fails the new experiment and `synced-directory` passes it. No variant replicates among its hosts.

**Still open.** The syncs of the hosts are never held, so hosts that sync in the background are found only by chance.
