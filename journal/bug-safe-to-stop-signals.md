# Signals that said too early that a witness may be stopped (N12, D56, L5)

**Found by** an independent test of the core under faults (the first), and readings of the manual and the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rolling restart by the manual stopped the lab | `current` described only the evidence replica. The registry member had not yet heard from both peers | The state is the worse of the two, and the member must also hold what its peers held | `WitnessStateTest`, `RegistryFaultTest.shouldBeCurrentOnlyOnceTheRegistrySurvivesTheLossOfAnotherMember`; the tester's script passes |
| A restarted node with a corrupt stream was `current` | Start-up reads only the first MiB of a complete stream | It is `repairing` until its first scrub, which reads 100 MiB/s | `ReplicaScenarioTest.shouldNotBeCurrentBeforeItHasVerifiedACompleteStream` |
| `effectcert_archives_under_replicated` was 0 on a standby and during a takeover | 0 was the default of every coordinator metric | A standby counts from the nodes' listings, and reports at least 1 while one is unreachable | `ArchiveStoreTest.shouldCountUnderReplicatedArchivesWithoutKnowingWhichAreRequired` |

NaN on a standby was rejected, because a sum over the coordinators would then never alert.

**Cost.** A restarted witness is `repairing`, and votes, for 10 s for each GiB of evidence. A sum of the metric counts an archive once for each coordinator.

**What remains.** Corruption that arises while a node runs is found only by the next read or scrub. Two lost disks of one shard lose data, as with any three copies and a quorum of two.
