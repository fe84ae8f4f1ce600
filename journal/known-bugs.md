# The state of each bug known at 0.3.0

The ids are those of the list that was made of version 0.3.0. N rows were shown on the running programs. L rows were leads, J rows came from reading this journal, and
D rows from reading the manual and the tests. A row that is "not examined" has been neither reproduced nor refuted, and so has no test yet. Bugs found since have only
their own `bug-*.md` file. Expected outcomes are model-labelled.

| Rows | State | Tests | Journal |
|---|---|---|---|
| N1, N2, L6 | No longer a pass. A wait gives `blocked`, also for a correct engine that claims ahead; the branch case fails | `StepTriggerTest`, and its `knownIssue*` | [loss-before-wait-ended](bug-loss-before-wait-ended.md) |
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
| N13 | Fixed, but open after the decision to seal | `CellAgentFaultTest`, `PhaseDriverTest.knownIssue*` | [cell-agent-failure-aborts-run](bug-cell-agent-failure-aborts-run.md) |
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
| L4 | Logs and purges are fixed. Open for a later shard | `LogComparisonTest`, `RollbackDetectorTest`, `BundleStoreTest.knownIssue*` | [restore-of-a-later-shard](bug-restore-of-a-later-shard.md) |
| L5 | Fixed | `LabApiTest`, `ArchiveStoreTest` | [purge-compared-sizes](bug-purge-compared-sizes.md), [safe-to-stop-signals](bug-safe-to-stop-signals.md) |
| L7 | Fixed | `QuietTrackerTest`, `ExperimentJudgeTest` | [hung-host-quiet](bug-hung-host-quiet.md), [filter-selects-nothing](bug-filter-selects-nothing.md) |
| L8, D21 | Fixed | `TeamRunsTest`, `BuildDigestTest` | [outdated-pass-certifies](bug-outdated-pass-certifies.md), [build-digest-omits-executable-bits](bug-build-digest-omits-executable-bits.md) |
| L9 | Fixed | `ReplayTest`, `MainTest`, `OutputDirectoriesTest` | [replay-confirms-unfixed-build](bug-replay-confirms-unfixed-build.md), [hidden-output-error](bug-hidden-output-error.md), [interrupted-download](bug-interrupted-download.md) |
| L10, J50, D51 | Fixed, except that evidence which exhausts the heap still restarts three coordinators | `LargeStepTest`, `RunWorkerTest`, `SharedJudgeTest` | [judge-time-on-large-steps](bug-judge-time-on-large-steps.md), [one-run-stops-the-lab](bug-one-run-stops-the-lab.md) |
| L11 | Fixed | `CoordinatorTakeoverTest`, `RegistryFaultTest`, `ArchiveStoreTest` | [registry-timeout-kills-engine](bug-registry-timeout-kills-engine.md), [unreachable-log-position](bug-unreachable-log-position.md), [archive-deletion-and-repair](bug-archive-deletion-and-repair.md) |
| L12 | Fixed | `ExperimentJudgeTest`, `ExperimentSchedulerTest` | [lost-cells-blamed-on-lab](bug-lost-cells-blamed-on-lab.md) |
| L13 | Fixed, except the moved client file, which is the documented way to replace a token | `RunDirectoryTest`, `ManifestsTest`, `Http2HeaderTableTest`, `RunComparisonTest` | [start-failure-quotes-secrets](bug-start-failure-quotes-secrets.md), [redis-sync-overridden](bug-redis-sync-overridden.md), [hpack-desynchronized](bug-hpack-desynchronized.md), [compare-order](bug-compare-order.md), [moved-client-file](bug-moved-client-file.md) |
| L14 | One cause is fixed; that it was the one in CI is an inference. The tests were not run on 2 cores as non-root | `ElectionTimeoutsTest` | [first-election-on-slow-disks](bug-first-election-on-slow-disks.md) |
| L15, L16 | Refuted as errors of the judge. `quick` does not stage their triggers |  | [long-history-rerun](bug-long-history-rerun.md) |
| L17 | Fixed | The variant `effectively-once-stale-start-time` | [slow-recovered-step](bug-slow-recovered-step.md) |
| J1, D1 | Open | `ActionsTest.knownIssue*` | [host-clock-leases](bug-host-clock-leases.md) |
| J2, D2 | Fixed | The variant `rerun-after-close` | [dropped-ack](bug-dropped-ack.md) |
| J3, J24, D4 | Four classes are fixed. The rest is open, and mostly inherent | `LeaseSimulationTest.knownIssue*` | [violations-beside-a-fault](bug-violations-beside-a-fault.md) |
| J4, D3 | Not measured again: it needs a fresh blind set |  |  |
| J5, D5, J20 | Argued to be inherent; no attempt |  | [outside-the-contract](bug-outside-the-contract.md) |
| J6, D6, D38 | Partly fixed, and the audit is clean on seed 502. An unjustified repeat on a dropped agent is still `runner_blocked` unless it recurs | `DroppedAgentTest` | [repeat-on-cell-agent](bug-repeat-on-cell-agent.md) |
| J7, D29 | Fixed by a longer sequence; shown in one filtered run |  | [undetermined-repeats](bug-undetermined-repeats.md) |
| J8, D36 | Not examined, apart from N6 |  |  |
| J9, D23 | Fixed | `TunnelDelayTest` | [tunnel-delay-unrecorded](bug-tunnel-delay-unrecorded.md) |
| J10, D32, D39 | The README is corrected. The adapters have not run all of `thorough` under rules 4 |  |  |
| J11, J60, D22, D62 | Fixed | `LeaseSimulationTest` | [simulator-command](bug-simulator-command.md) |
| J12, J25, J33, D27, D30 | Argued to be inherent |  | [undetermined-repeats](bug-undetermined-repeats.md) |
| J13 | Partly fixed | `ClaimBoundTest`, and its `knownIssue*` | [queue-time-as-step-timeout](bug-queue-time-as-step-timeout.md) |
| J14, D17 | Fixed for an engine that runs a workflow on one host. Open for shared queues | `MissingEffectClassifierTest.knownIssue*` | [any-host-excuses-abandonment](bug-any-host-excuses-abandonment.md) |
| J15, D7, D8 | Open | `RacesTest.knownIssue*` | [proven-race-misses-defect](bug-proven-race-misses-defect.md) |
| J18, D16 | The ack timeout is fixed. Derived execution ids are open | `ManifestContradictionTest`, and its `knownIssue*` | [ack-timeout-untested](bug-ack-timeout-untested.md) |
| J19, D13 | Open | `SocketTableTest.knownIssue*` | [short-proxy-bypass](bug-short-proxy-bypass.md) |
| J21 | Fixed; not measured at full size | `ServiceCrashTest` | [service-crash-with-stored-workflows](bug-service-crash-with-stored-workflows.md) |
| J22, D9 to D12, D14 | Single faults of the sequences are now required. The rest is open | `EnumeratorTest.knownIssue*` | [optional-faults](bug-optional-faults.md) |
| J28, D53 | Not reproduced; two unbounded waits were removed | `SharedJudgeTest` | [deposed-coordinator-waits-for-workers](bug-deposed-coordinator-waits-for-workers.md) |
| J29, J49 | A stuck candidate is fixed; the journal has the rest | `RegistryFaultTest` | [registry-under-starvation](bug-registry-under-starvation.md) |
| J30, D37 | Narrowed. Open if the receipts' nodes are restored too, or after two outages | `LabRollbackTest`, `RollbackDetectorTest.knownIssue*` | [second-verdict-after-restore](bug-second-verdict-after-restore.md) |
| J31 | Fixed | `ArchiveStoreTest` | [archive-deletion-and-repair](bug-archive-deletion-and-repair.md) |
| J32, D34 | Open | `SealProtocolTest.knownIssue*` | [attempt-between-confirmation-and-commit](bug-attempt-between-confirmation-and-commit.md) |
| J35, D24 | Stalls are recorded; not reproduced on a real disk | `DiskProbeTest`, `LabStallTest` | [disk-stall-blamed-on-engine](bug-disk-stall-blamed-on-engine.md) |
| J37, D28 | Refuted: the block is right, and its advice is clearer |  | [abandonment-is-a-takeover](bug-abandonment-is-a-takeover.md) |
| J39 | Fixed | `GatewayBacklogTest`, `JsonConnectionTest` | [pipeline-backlog-unrecorded](bug-pipeline-backlog-unrecorded.md) |
| J43 | Fixed for a parent that forwards the signal within 50 ms | `TerminationTest` | [second-sigterm](bug-second-sigterm.md) |
| D40 | The README states the method; not measured again |  |  |
| D43 | Deliberate, and stated again beside P1 |  |  |
| D45 | Deleted and preallocated files are fixed. Limits are still sampled (J53) | `SandboxTest` | [deleted-files-uncounted](bug-deleted-files-uncounted.md) |
| D56 | `current` before the scrub is fixed. A second lost disk is inherent | `ReplicaScenarioTest` | [safe-to-stop-signals](bug-safe-to-stop-signals.md) |
| D59 | The script's header is corrected; `.ci/run` runs every tag |  |  |
| D67 | `NoiseInvariantsTest` is stricter. `NoisyRunTest` is not examined |  |  |
| D68 | Fixed, except the cap of 3 cells | `CoordinatorTakeoverTest` |  |
| D70 | Fixed | `CommandSenderTest` | [slow-registry-leader](bug-slow-registry-leader.md) |
| D42, J46, D41 | A matter of speed. The full-size trials were not repeated |  |  |
| D55, D74 to D78 | Inherent, and documented: the harness cannot see what is not sent to it, or keep what every copy has lost |  |  |
| J16, J17, J23, J26, J27, J34, J36, J38, J40, J41, J42, J44, J45, J47, J48, J51, J52, J53, J54, J55, J56, J57, J58, J59 | Not examined yet | | |
| D15, D18, D19, D20, D25, D26, D31, D33, D35, D44, D46, D47, D48, D49, D50, D52, D54, D58, D60, D61, D63, D64, D65, D66, D69, D71, D72, D73 | Not examined yet | | |

## Leads from the tests of 0.4.0

None has been reproduced.

- BullMQ 6.9.14 ran a tick again after the reply to a schedule's upsert was lost, in two runs. It looks like BullMQ's own duplicate.
- The correct variant `session-lock` failed a sequence that reset an owner past its gate. Those sequences were withdrawn; whether the variant or the judge was wrong is not settled.
- With one Redis script or route for all operations, the reply that grants a claim may never be a point. MongoDB's `commitTransaction` may count as idle traffic.
- Engines with only peers get no `resubmission-after-restart` or `lost-reply` scenario.
- An engine that records branches only at their join now fails; no real one was tried.
- A replay is judged as a scenario only if the new manifest yields the same experiment.
- Removing a shard probably makes older evidence unfetchable. `buildRetention` counts from the upload, not from the last use.
- A run that is `published` in a backup and was purged later may retry for ever after a restore. A restored run could execute again while the nodes that know it are down.
- Two slow disks of the first shard stop admission, and `truncated-*` copies of a registry log are never removed.
- In a lab, endless redelivery may exceed `requestsPerSecond`, and be blocked instead of failed.
- The built-in Redis accepts `--requirepass`, but its readiness check has no password.
