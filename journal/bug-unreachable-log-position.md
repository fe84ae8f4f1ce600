# The recovery guard required a log that no member had (L11)

**Found by** a reading of `RecoveryGuard`, and reproduced with member processes.

**How it showed.** Two members learn the third's log position, and the third's disk is erased before they catch up. No leader is ever elected, and restarting one member at a
time does not help.

**Cause.** The guard's bound never fell, and each restarted member inherited it from the others.

**Fix.** A member that has no leader and is below its bound asks for all three actual logs. If all respond and none reaches the bound, it lowers the bound to the newest. The bound on
the term stays. A disk that returns later is handled as a [diverged log](bug-restored-registry-erases-newer-disk.md), and receipts show what was lost. Dropping the inheritance alone would not
have helped the members that did not restart.

**Test.** `RegistryFaultTest.shouldElectLeaderAfterTheOnlyDiskWithTheRequiredEntryIsErased`. **Cost:** two calls a second in that state.
