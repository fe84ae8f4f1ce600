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

| Engines | `fail` | `runner_blocked` | No verdict | `pass` |
|---|---|---|---|---|
| 20 broken | 17 | 0 | 0 | **3** |
| 10 correct | **1** | **1** | **1** | 7 |

The target was 19 broken engines failed and all correct ones passed, so both halves were missed. The four bases did not run.

## The misses

### `unsynced-directory`: a wrong `pass`

The simulated disk made every creation, rename and deletion durable at once, and the manual listed that as not tested. A loss of power now [undoes them](power-loss.md#names).
In a replay the engine fails, and `correct-local-outbox` passes the same experiment.

### `upgrade-required-checksum`: a wrong `pass`

All eight upgrades were graceful or began at a gate, so no new host ever read an outbox entry of the previous build. The kind is any state that one build stores and the other must read.
Now every host also crashes and returns as the new build: at a refused attempt, at each effect, after completion, and in each kind of wait. Under `quick` with one scenario, the engine fails.
All upgrade experiments land without a finding for `correct-upgrade-checksum`, the reference engine and DBOS. The other direction still has only its two experiments.

### `workflow-wide-retry`: a wrong `pass`

Its duplicates were on record. An error at the second checkpoint made it run the first step again, and the error excused that, since the first step was not settled. Every other single fault also ran
after a settled step, but store errors did not. Neither did losses of power, which had the same gap. Both do now. With only those 59 experiments, the engine fails and `correct-release-on-refusal` passes.
Of the faults of members, only the sample at the second gate has a settled step.

### `correct-late-marker`: `runner_blocked`, and `correct-sentinel-outbox`: no verdict

The cells [starved their own agent](agent-starvation.md). In the first run, five experiments used up their attempts. In the second, each of about 97 faults of members caused a failover and so took a cell,
and each discarded attempt took another.

With the agent's higher weight, `correct-late-marker` passes a 20% sample of the experiments on 5 cores, in a harness time of 117 s. All 194 required ones landed, and 20 attempts were discarded.

### `correct-sentinel-checkpoints`: a wrong `fail`

**Truth.** The engine was right. Host 2 lost its lease in a partition, and claimed the step again 0.9 s after that healed. Twelve seconds later the agent stalled ten times, for up to 0.98 s each. The host's log shows a
timeout of its renewal, no answer from any sentinel for 2 s, and then "lost the lease". Host 1 took over after that.

**Cause.** The rule `late-renewal` offered the search only the earliest time at which the second lease could have ended, which lay in the waits of the partition. The search rightly rejected that, since one
partition cannot end two executions of a process if the second starts late. The later stalls were never offered. The rule had assumed that an earlier loss is always the more lenient one.
The other rules were read for that assumption, and do not have it.

**Fix.** The rule offers the first expiry in each later delay too, until one that no such condition can reject. The stored evidence now gives `runner_blocked`, with this repeat as `repeat-during-lab-noise`.
The stored evidence of the 16 broken engines that had failed by then still fails, and that of the 5 that had passed correctly still passes. Of 10,000 simulated histories, two violations beside noise or a fault changed from `fail` to `blocked`.

**Why the simulator missed it.** It held only a step's first execution at its gate, so no successor lived long enough to meet later noise. It now also runs with slow successors.
With slow successors and a declared `claimsAhead`, the old rule fails 4 permitted repeats in 5,000 histories. That mode also found two further wrong failures, which are fixed: journal/lease-simulator.md, "Slow successors".

### `correct-sentinel-outbox`: no end

The stopped run has no seals, so these counts are from its sibling `correct-sentinel-checkpoints`, which has the same services.

**Cause.** The failovers were real: the sentinels of 136 cells logged `+switch-master`. A run has about 97 experiments on members. They come first, most last 20 to 50 s, and each failover spends its cell by design.
The cells starved the agent on 5 cores, with 7,070 records of stalls. A stall touched 137 of 167 such attempts, and each repetition took a new cell, which added to the load.
The warnings "channel not registered to an event loop" were connections that arrived while their cell closed. They had no effect on the run, and are gone.

**Since the agent has a higher weight and backs off after a stall,** a 10% sample of the experiments on 5 cores gives:

| Engine | Outcome | Harness time | Cells | Stalls |
|---|---|---|---|---|
| `correct-sentinel-outbox` | `pass` | 227 s | 36 | One, of 2.6 s |
| `correct-sentinel-checkpoints` | `runner_blocked` | 214 s | 32 | Two, the longer of 2.9 s |

That stall came when ten cells restarted their six members within seconds. It ended several leases, and so left those repeats undetermined.

**A possible cost.** The release check then gave `blocked` for BullMQ 6.7.16 in 3 of 3 replays, where it had failed. Its second execution follows a long poll, which this rule takes for a grant that may have been late.
The first guess was that only the newly offered expiries make that doubt. But with those limited to recorded delays, the stored evidence was still `blocked`, so that change was dropped. [The cause](late-grants.md) was found later.
