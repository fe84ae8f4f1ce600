# A running coordinator missed a switch of registries

**Found by** an independent test of the operator's tools.

**How it showed.** The operator chose the registry of a diverged disk without restarting the coordinator. `lab recover` exited 0 although a signed verdict was missing, and the lab went on signing.

**Cause.** Both registries had the same epoch and holder, so the lease seemed unbroken, and receipts are compared with the coordinator's memory.

**Fix.** Within 2 s of a member's restart, and in `lab recover`, the coordinator compares its records of runs with the registry's. If they differ, it ends its epoch, and the next one finds the loss.
A random id in the lease would change the registry's stored commands, and a bound on the renewal count would miss equal counts.

**Test.** `RollbackDetectorTest.shouldEndTheEpochIfRestartedMembersHoldAnotherRegistryWithTheSameEpoch`.

**Cost.** One listing of the runs for each restart of a member, during which no run's record is written.
