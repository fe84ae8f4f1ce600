# The third blind trial

A model wrote [20 broken and 10 correct engines](../benchmarks/blind/third/README.md) from the contract and public reports, and proved each defect without effectcert. Their expected
outcomes are model-labelled. Each ran once at commit `c26e72d0`, on 5 cores of a 32-core AMD EPYC machine whose other cores were busy:

```sh
benchmarks/blind/run benchmarks/blind/third --seeds 1 --output runs/blind
```

## First results

Each row was committed before any fix for it.

| Engine | Seed | Expected | Outcome | Reasons | Explained repeats | Seconds |
|---|---|---|---|---|---|---|
| `aborted-claim-transaction` | 1 | fail | fail | unjustified-repeat | 299 | 240 |
| `correct-late-marker` | 1 | pass | **runner_blocked** | experiment-disturbed | 0 | 659 |
| `correct-local-outbox` | 1 | pass | pass |  | 0 | 592 |
| `correct-push-heartbeats` | 1 | pass | pass |  | 754 | 1056 |
| `correct-push-outbox` | 1 | pass | pass |  | 0 | 677 |
| `correct-read-replica` | 1 | pass | pass |  | 826 | 776 |
| `correct-release-on-refusal` | 1 | pass | pass |  | 826 | 564 |
| `correct-sentinel-checkpoints` | 1 | pass | **fail** | unjustified-repeat | 109 | 609 |
| `correct-sentinel-outbox` | 1 | pass | **No verdict** | Stopped at 123 of 1,802 experiments | | 1003 |
| `correct-upgrade-checksum` | 1 | pass | pass |  | 0 | 692 |
| `correct-upgrade-dual-lock` | 1 | pass | pass |  | 460 | 350 |
| `fsync-before-flush` | 1 | fail | fail | repeated-effect | 0 | 120 |
| `ignored-wait-count` | 1 | fail | fail | repeated-effect | 0 | 206 |
| `periodic-fsync` | 1 | fail | fail | unjustified-repeat | 62 | 78 |
| `pipeline-error-as-success` | 1 | fail | fail | repeated-effect | 0 | 391 |
| `push-local-heartbeat-table` | 1 | fail | fail | unjustified-repeat | 312 | 699 |
| `push-local-submission-set` | 1 | fail | fail | repeated-effect | 0 | 28 |
| `push-timeout-reassignment` | 1 | fail | fail | unjustified-repeat | 312 | 523 |
| `recycled-lock-connection` | 1 | fail | fail | unjustified-repeat | 25 | 95 |
| `refusal-ends-workflow` | 1 | fail | fail | lost-effect | 811 | 583 |
| `renewal-refusal-release` | 1 | fail | fail | unjustified-repeat | 302 | 149 |
| `replica-lease-scan` | 1 | fail | fail | unjustified-repeat | 48 | 211 |
| `replica-start-check` | 1 | fail | fail | unjustified-repeat | 124 | 185 |
| `signal-wakes-running-step` | 1 | fail | fail | unjustified-repeat | 299 | 224 |
| `unconfirmed-checkpoints` | 1 | fail | fail | unjustified-repeat | 40 | 158 |
| `unsynced-directory` | 1 | fail | **pass** |  | 0 | 434 |
| `upgrade-lock-key` | 1 | fail | fail | unjustified-repeat | 0 | 41 |
| `upgrade-logical-id` | 1 | fail | fail | repeated-effect, unstable-logical-id | 134 | 146 |
| `upgrade-required-checksum` | 1 | fail | **pass** |  | 0 | 613 |
| `workflow-wide-retry` | 1 | fail | **pass** |  | 820 | 529 |
