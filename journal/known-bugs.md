# The state of each bug known at 0.3.0

The ids are those of the list that was made of version 0.3.0. N rows were shown on the running programs. L rows were leads, J rows came from reading this journal, and
D rows from reading the manual and the tests. A row that is "not examined" has been neither reproduced nor refuted, and so has no test yet. Bugs found since have only
their own `bug-*.md` file. Expected outcomes are model-labelled.

| Rows | State | Tests | Journal |
|---|---|---|---|
| N1, N2, L6 | No longer a pass. A wait gives `blocked`, also for a correct engine that claims ahead. A failure is impossible: N1 has a correct twin with the same records. N2 has no twin of its own. The branch case is inherent: an engine may record branches at their join | `TwinTest`, `StepTriggerTest`, and its `knownIssue*` | [loss-before-wait-ended](bug-loss-before-wait-ended.md) |
| N3 | Fixed | `DeliveryFailuresTest` | [abandonment-after-missing-acks](bug-abandonment-after-missing-acks.md) |
| N4 | Fixed | `RegistryRestoreTest`, `LabRollbackTest` | [restored-registry-erases-newer-disk](bug-restored-registry-erases-newer-disk.md) |
| N5 | Fixed | `StoresTest`, `CoordinatorTakeoverTest` | [cancelled-run-passes](bug-cancelled-run-passes.md) |
| N6 | Fixed | `ShapesTest`, `PointExtractorTest` | [ids-in-shapes](bug-ids-in-shapes.md) |
| N7 | Fixed | `CapabilityExperimentsTest`, the variant `effectively-once-recreated-tick` | [retried-tick](bug-retried-tick.md) |
| N8 | Fixed | `ReplayTest` | [replay-confirms-unfixed-build](bug-replay-confirms-unfixed-build.md) |
| N9 | Fixed | `ClaimBoundTest`, `CellEvidenceTest` | [foreign-workflow-id](bug-foreign-workflow-id.md) |
| N10 | Fixed | `RegistryFaultTest`, `LeaderLagTest` | [slow-registry-leader](bug-slow-registry-leader.md) |
| N11 | Fixed | `HeapEstimateTest`, `RunWorkerTest` | [one-run-stops-the-lab](bug-one-run-stops-the-lab.md) |
| N12 | Fixed | `WitnessStateTest` | [safe-to-stop-signals](bug-safe-to-stop-signals.md) |
| N13 | Fixed. After the drain deadline a `fail` stands, and a run that would be `blocked` is `runner_blocked` | `CellAgentFaultTest`, `PhaseDriverTest` | [cell-agent-failure-aborts-run](bug-cell-agent-failure-aborts-run.md) |
| N14 | Fixed | `ServeHostTest` | [python-sdk-delete](bug-python-sdk-delete.md) |
| N15 | Fixed | `NodeMonitorTest` | [cell-agent-max-runs](bug-cell-agent-max-runs.md) |
| N16 | Fixed | `ArchiveExtractorTest` | [zip-method-unanswered](bug-zip-method-unanswered.md) |
| N17, D57 | Fixed. The documented limits on logs stay | `RunDirectoryTest`, `LogCollectorTest` | [logs-dropped-silently](bug-logs-dropped-silently.md) |
| N18 | Fixed | `OutputDirectoriesTest` | [interrupted-download](bug-interrupted-download.md) |
| N19 | The outbox is fixed. The other engine was not reproduced | `LossMatcherTest` | [slow-outbox-blocked](bug-slow-outbox-blocked.md) |
| N20 | Not reproduced |  | [undetermined-repeats](bug-undetermined-repeats.md) |
| L1 | Fixed | `HeldRequestTest`, `HeldWaitsTest` | [hold-counted-as-slow-store](bug-hold-counted-as-slow-store.md) |
| L2 | Fixed | `BundleTest` | [unsealed-stream-exported-empty](bug-unsealed-stream-exported-empty.md) |
| L3 | Fixed | `LabRollbackTest` | [run-executes-twice-after-restore](bug-run-executes-twice-after-restore.md) |
| L4 | Fixed. A removed shard is signalled, without a test | `LogComparisonTest`, `RollbackDetectorTest`, `LabRollbackTest` | [restore-of-a-later-shard](bug-restore-of-a-later-shard.md) |
| L5 | Fixed | `LabApiTest`, `ArchiveStoreTest` | [purge-compared-sizes](bug-purge-compared-sizes.md), [safe-to-stop-signals](bug-safe-to-stop-signals.md) |
| L7 | Fixed | `QuietTrackerTest`, `ExperimentJudgeTest` | [hung-host-quiet](bug-hung-host-quiet.md), [filter-selects-nothing](bug-filter-selects-nothing.md) |
| L8, D21 | Fixed | `TeamRunsTest`, `BuildDigestTest` | [outdated-pass-certifies](bug-outdated-pass-certifies.md), [build-digest-omits-executable-bits](bug-build-digest-omits-executable-bits.md) |
| L9 | Fixed | `ReplayTest`, `MainTest`, `OutputDirectoriesTest` | [replay-confirms-unfixed-build](bug-replay-confirms-unfixed-build.md), [hidden-output-error](bug-hidden-output-error.md), [interrupted-download](bug-interrupted-download.md) |
| L10, J50, D51 | Fixed. Memory that grows after the evidence is read still relies on the limit of three crashes | `HeapLimitedEvidenceTest`, `LargeStepTest`, `RunWorkerTest`, `SharedJudgeTest` | [judge-time-on-large-steps](bug-judge-time-on-large-steps.md), [one-run-stops-the-lab](bug-one-run-stops-the-lab.md) |
| L11 | Fixed | `CoordinatorTakeoverTest`, `RegistryFaultTest`, `ArchiveStoreTest` | [registry-timeout-kills-engine](bug-registry-timeout-kills-engine.md), [unreachable-log-position](bug-unreachable-log-position.md), [archive-deletion-and-repair](bug-archive-deletion-and-repair.md) |
| L12 | Fixed | `ExperimentJudgeTest`, `ExperimentSchedulerTest` | [lost-cells-blamed-on-lab](bug-lost-cells-blamed-on-lab.md) |
| L13 | Fixed, except the moved client file, which is the documented way to replace a token | `RunDirectoryTest`, `ManifestsTest`, `Http2HeaderTableTest`, `RunComparisonTest` | [start-failure-quotes-secrets](bug-start-failure-quotes-secrets.md), [redis-sync-overridden](bug-redis-sync-overridden.md), [hpack-desynchronized](bug-hpack-desynchronized.md), [compare-order](bug-compare-order.md), [moved-client-file](bug-moved-client-file.md) |
| L14 | One cause is fixed; that it was the one in CI is an inference. On cdf7461a, as non-root on 2 cores, only [`ReplayTest`](bug-replay-test-assumes-first-finding.md) failed | `ElectionTimeoutsTest` | [first-election-on-slow-disks](bug-first-election-on-slow-disks.md) |
| L15, L16 | Refuted as errors of the judge. `quick` does not stage their triggers |  | [long-history-rerun](bug-long-history-rerun.md) |
| L17 | Fixed | The variant `effectively-once-stale-start-time` | [slow-recovered-step](bug-slow-recovered-step.md) |
| J1, D1 | Inherent: with a skew of a whole lease, unmodified db-scheduler leaves the same records | `ActionsTest.knownIssue*` | [host-clock-leases](bug-host-clock-leases.md) |
| J2, D2 | Fixed | The variant `rerun-after-close` | [dropped-ack](bug-dropped-ack.md) |
| J3, J24, D4 | Four classes are fixed. Of the 203 histories that still pass, 69 have a correct twin with the same records. No class of the other 134 was found that the records separate; about 20 were read | `TwinTest`, `LeaseSimulationTest.knownIssue*` | [violations-beside-a-fault](bug-violations-beside-a-fault.md) |
| J4, D3 | It needs a fresh blind set. On an early commit of 0.4.0 and seed 1, 41 engines of the two sets ran: all 31 broken ones failed, 9 correct ones passed, and `correct-at-most-once` was blocked (J37). On 83f07fce, the other 28 broken ones but `host-clock-leases` failed, and one more correct one passed. On cdf7461a, all 50 broken ones that ran failed, 17 correct ones passed, and `correct-at-most-once` was blocked |  |  |
| J5, D5, J20, J23 | DBOS's bug was forced, and repeated no step. An untested drain is inherent: twins were run. The contract permits skipped ticks | `ExperimentJudgeTest.knownIssue*` | [outside-the-contract](bug-outside-the-contract.md) |
| J6, D6, D38 | Partly fixed. A repeat on a dropped agent fails if its records rule out every excuse. One just before the agent's loss has a correct twin, and stays `runner_blocked` | `DroppedAgentTest` | [repeat-on-cell-agent](bug-repeat-on-cell-agent.md) |
| J7, D29 | Fixed by a longer sequence; shown in one filtered run |  | [undetermined-repeats](bug-undetermined-repeats.md) |
| J8, D36 | Fixed for the harness's own timing. An engine's randomness still varies a trace | `PointExtractorTest`, `TracedRunsTest` | [heartbeat-in-a-wait](bug-heartbeat-in-a-wait.md) |
| J9, D23 | Fixed | `TunnelDelayTest` | [tunnel-delay-unrecorded](bug-tunnel-delay-unrecorded.md) |
| J10, D32, D39 | The README is corrected. On 06cdf5fb, DBOS, db-scheduler and Temporal passed all of `thorough`, and BullMQ failed only by its known duplicate tick |  |  |
| J11, J60, D22, D62 | Fixed | `LeaseSimulationTest` | [simulator-command](bug-simulator-command.md) |
| J12, J25, J33, D27, D30 | Argued to be inherent |  | [undetermined-repeats](bug-undetermined-repeats.md) |
| J13 | Partly fixed. The rest is inherent: it has a correct twin with the same records | `TwinTest`, `ClaimBoundTest`, and its `knownIssue*` | [queue-time-as-step-timeout](bug-queue-time-as-step-timeout.md) |
| J14, D17 | Fixed for an engine that runs a workflow on one host. Inherent for shared queues: a correct twin has the same records | `TwinTest`, `MissingEffectClassifierTest.knownIssue*` | [any-host-excuses-abandonment](bug-any-host-excuses-abandonment.md) |
| J15, D7, D8, J16, J17 | Fixed, except for the first race and requests of equal size. D8 is argued to be inherent. J17 is reduced: `quick` has each order twice | `RacesTest`, and its `knownIssue*` | [proven-race-misses-defect](bug-proven-race-misses-defect.md) |
| J18, D16 | Fixed | `ManifestContradictionTest`, `WorkflowFactoryTest` | [ack-timeout-untested](bug-ack-timeout-untested.md) |
| J19, D13 | Fixed, except for short connections that are rare or reset | `ProxyBypassTest`, `SocketTableTest.knownIssue*` | [short-proxy-bypass](bug-short-proxy-bypass.md) |
| J21 | Fixed; not measured at full size | `ServiceCrashTest` | [service-crash-with-stored-workflows](bug-service-crash-with-stored-workflows.md) |
| J22, D9 to D12, D14 | Own keys and most sequences are required, and TLS is staged. D12 is fixed for certification and replay, and D14 in part. D10 gets six attempts, and J22 a zone west of UTC; the rest of both is argued to be inherent | `EnumeratorTest.knownIssue*` | [optional-faults](bug-optional-faults.md) |
| J28, D53 | Not reproduced; two unbounded waits were removed | `SharedJudgeTest` | [deposed-coordinator-waits-for-workers](bug-deposed-coordinator-waits-for-workers.md) |
| J29, J49 | A stuck candidate is fixed. J29 is a matter of speed: at a load average above 200, one case of `RegistryFaultTest` timed out because its members took 30 s to start, and no election was stuck | `RegistryFaultTest` | [registry-under-starvation](bug-registry-under-starvation.md) |
| J30, D37 | Fixed, unless the signer's disk is restored too | `LabRollbackTest`, `RollbackDetectorTest.knownIssue*` | [second-verdict-after-restore](bug-second-verdict-after-restore.md) |
| J31 | Fixed | `ArchiveStoreTest` | [archive-deletion-and-repair](bug-archive-deletion-and-repair.md) |
| J32, D34 | Fixed | `GatewaySealTest`, `SealProtocolTest` | [attempt-between-confirmation-and-commit](bug-attempt-between-confirmation-and-commit.md) |
| J35, D24 | Stalls are recorded; not reproduced on a real disk | `DiskProbeTest`, `LabStallTest` | [disk-stall-blamed-on-engine](bug-disk-stall-blamed-on-engine.md) |
| J37, D28 | Refuted: the block is right, and its advice is clearer |  | [abandonment-is-a-takeover](bug-abandonment-is-a-takeover.md) |
| J39 | Fixed | `GatewayBacklogTest`, `JsonConnectionTest` | [pipeline-backlog-unrecorded](bug-pipeline-backlog-unrecorded.md) |
| J43 | Fixed for a parent that forwards the signal within 50 ms | `TerminationTest` | [second-sigterm](bug-second-sigterm.md) |
| D40 | The README states the method; not measured again |  |  |
| D43 | Deliberate, and stated again beside P1 |  |  |
| D45, J53, D25 | A build that exhausts an agent is stopped alone. Open: one allocation of the whole disk (a filter stopped a correct engine, and was undone), a loop before readiness and, without a test, memory files and disk bandwidth | `SandboxTest` | [deleted-files-uncounted](bug-deleted-files-uncounted.md), [build-exhausts-agent](bug-build-exhausts-agent.md) |
| D56 | `current` before the scrub is fixed. A second lost disk is inherent | `ReplicaScenarioTest` | [safe-to-stop-signals](bug-safe-to-stop-signals.md) |
| D68 | Fixed, except the cap of 3 cells | `CoordinatorTakeoverTest` |  |
| D70 | Fixed | `CommandSenderTest` | [slow-registry-leader](bug-slow-registry-leader.md) |
| D42, J46, D41 | A matter of speed |  | [full-size-trials](full-size-trials.md) |
| D55, D74 to D78 | Inherent, and documented: the harness cannot see what is not sent to it, or keep what every copy has lost |  |  |
| J26, J40 | No wrong block in about 20 small runs and two at full size. Of 223 discarded attempts there, one stall caused 155, which all landed next time |  | [cost-of-fixes](cost-of-fixes.md) |
| J34, J38 | Not reproduced |  | [examined-verdict-leads](examined-verdict-leads.md) |
| J36 | Refuted for a renewal interval of up to half the lease |  | [examined-verdict-leads](examined-verdict-leads.md) |
| J41, J47, D15, D31, D33 | No wrong verdict, or inherent, by reading |  | [examined-verdict-leads](examined-verdict-leads.md) |
| J42 | Refuted for PostgreSQL's advisory locks: two correct engines pass and two broken ones fail. No broker was run |  | [connection-ownership](connection-ownership.md) |
| J44, J45, D64 | J44 was not reproduced. The checks fire on mutants; the rule for losses is still audited only by outcomes | `audit/mutants` | [audit-of-known-bugs](audit-of-known-bugs.md) |
| J48 | Inherent, by reading: the defect needs a takeover that its fault does not force |  |  |
| J51 | No loss when fsync failed on real witnesses, in one trial. Power loss is only simulated |  | [failing-fsync](failing-fsync.md) |
| J52, D54 | Growth that breaks no promise, by reading. No new soak |  |  |
| J54, J56 | Fixed | See the journal | [daemon-metadata-address](bug-daemon-metadata-address.md), [daemon-outlives-run](bug-daemon-outlives-run.md) |
| J55 | Fixed | `LabPageTest` | [credential-files-uploaded](bug-credential-files-uploaded.md) |
| D50 | Open, and no fix was tried. It does not cross teams | `knownIssueCellReadsTheFilesOfAnotherCell` | [build-exhausts-agent](bug-build-exhausts-agent.md) |
| J57, J58, J59 | J57 is gone, by reading. Two causes of J58 were measured and removed; the second is [a reused pid](bug-reused-pids.md). J59 was not reproduced |  | [flaky-system-tests](bug-flaky-system-tests.md) |
| D18 | Fixed for a process that never named the workflow; the rest is inherent | See the journal | [outbox-credits-any-crash](bug-outbox-credits-any-crash.md) |
| D19, D20, D35, D46, D52 | Deliberate limits that the promises state, by reading |  |  |
| D26 | Not reproduced in one starved run, and not ruled out |  | [starved-run-blocked](bug-starved-run-blocked.md) |
| D44 | The shared keyring is fixed. There is still no general filter of system calls | See the journal | [shared-keyring](bug-shared-keyring.md) |
| D47, D48 | Fixed, except for a positional password and for results that earlier versions signed | `ManifestSecretsTest` | [published-secrets](bug-published-secrets.md), [credential-files-uploaded](bug-credential-files-uploaded.md) |
| D49 | Inherent: a directory that was signed again equals that of a local run | `knownIssueUnauthenticatedSignerExitsWith0` |  |
| D59, D63, D65, D66, D71, D72 | Nothing to restore, by reading |  | [test-review](test-review.md) |
| D61, D67, D69 | Strictness is restored. The variant matrix keeps `--fail-fast` |  | [test-review](test-review.md) |
| D60, D73 | Open gaps in coverage |  | [test-review](test-review.md) |

## Leads from the tests of 0.4.0

None has been examined further. Most come from reading.

- A host that answers 404 on a store error satisfies the probe. With several agents, a restart of one agent's quiet window does not repeat the connection probes of the services' agent.
- A branch that 0.3.0 itself wrote after a restore cannot be told from a prefix of a newer disk's snapshot of 0.3.0. Later snapshots inherit that unknown history.
- A brief cut between agents, with a short `startTimeout`, may give `engine-not-started`.
- The manual's steps to replace a token omit copying `token-digests.json` to other machines. A tunnel's delay that holds back the frame that ends a pause is probably not recorded.
- A cancellation during the installation gave a misleading warning about logs once.
- The Java SDK closes the connection if a host throws an `Error`. The deletion of a schedule gets no faults.
- After a takeover, a small run may overtake a waiting one. A pause of the only coordinator during the export may exceed the timeout of the witness.
- A refused `GET_LOCK` in a prepared statement counts as held. A call from before a restore that is answered after its epoch was issued again blocks that epoch.
- A pause of a host agent for 25 s was reported as a stall of 50 s. On a saturated machine, one witness fault in each shard twice dropped an agent that holds only cells.
- A run with lost reports but intact evidence can probably be neither fetched nor purged from the command line.
- Two slow disks of the first shard stop admission; that is beyond the promise of one failure.
