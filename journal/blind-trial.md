# Blind trial

The built-in variants were written with knowledge of the harness, so they cannot show how it does on unseen engines.

## The first set

A model wrote [30 broken and 10 correct engines](../benchmarks/blind/first/README.md) from the contract and public bug reports. Their expected outcomes are
model-labelled. Each ran once at commit `897c3a0`, alone on a 4-core AMD EPYC machine:

```sh
benchmarks/blind/run benchmarks/blind/first --seeds 1 --output runs/blind --cells=48
```

| Engines | `fail` | `blocked` | `pass` |
|---|---|---|---|
| 30 broken | 28 | 1 | 1 |
| 10 correct | 0 | 0 | 10 |

These are the first results, unchanged. Explained repeats are those that a recorded loss permits; correct engines have them too.

| Engine | Seed | Expected | Outcome | Reasons | Explained repeats | Seconds |
|---|---|---|---|---|---|---|
| `asynchronous-commit` | 1 | fail | fail | repeated-effect | 0 | 92 |
| `checkpoint-only-renewal` | 1 | fail | fail | unjustified-repeat | 13 | 50 |
| `completed-job-rescue` | 1 | fail | fail | unjustified-repeat | 958 | 73 |
| `concurrent-commit-and-send` | 1 | fail | fail | repeated-effect | 0 | 48 |
| `correct-cancel-on-lease-loss` | 1 | pass | pass |  | 0 | 204 |
| `correct-declared-step-timeout` | 1 | pass | pass |  | 803 | 198 |
| `correct-early-successor` | 1 | pass | pass |  | 392 | 238 |
| `correct-hedged-delivery` | 1 | pass | pass |  | 0 | 196 |
| `correct-late-resend` | 1 | pass | pass |  | 203 | 200 |
| `correct-no-takeover` | 1 | pass | pass |  | 66 | 144 |
| `correct-rerun-after-refusal` | 1 | pass | pass |  | 203 | 211 |
| `correct-shutdown-handover` | 1 | pass | pass |  | 290 | 267 |
| `correct-stable-delivery-id` | 1 | pass | pass |  | 298 | 257 |
| `correct-start-marker` | 1 | pass | pass |  | 0 | 182 |
| `deferred-ack` | 1 | fail | fail | unjustified-repeat | 10 | 49 |
| `delivery-id-per-timeout` | 1 | fail | fail | repeated-effect | 0 | 48 |
| `drain-without-extension` | 1 | fail | fail | unjustified-repeat | 11 | 51 |
| `expiring-deduplication` | 1 | fail | fail | unjustified-repeat | 34 | 75 |
| `fan-in-race` | 1 | fail | fail | unjustified-repeat | 16 | 50 |
| `heartbeat-starvation` | 1 | fail | fail | unjustified-repeat | 116 | 116 |
| `ignored-checkpoint-rejection` | 1 | fail | fail | unjustified-repeat | 14 | 48 |
| `lexicographic-recovery` | 1 | fail | **pass** |  | 207 | 244 |
| `non-atomic-claim` | 1 | fail | fail | unjustified-repeat | 0 | 40 |
| `non-idempotent-publish` | 1 | fail | fail | unjustified-repeat | 14 | 48 |
| `periodic-checkpoint` | 1 | fail | fail | unjustified-repeat | 154 | 104 |
| `process-scoped-token` | 1 | fail | fail | unjustified-repeat | 7 | 38 |
| `receipt-scoped-deduplication` | 1 | fail | fail | unjustified-repeat | 13 | 49 |
| `release-before-drain` | 1 | fail | fail | unjustified-repeat | 11 | 49 |
| `renewal-loop-exit` | 1 | fail | fail | unjustified-repeat | 82 | 111 |
| `retry-and-requeue` | 1 | fail | fail | unjustified-repeat | 10 | 48 |
| `shutdown-clears-marker` | 1 | fail | fail | repeated-effect | 0 | 42 |
| `stale-rescuer-snapshot` | 1 | fail | **blocked** | undetermined-repeat | 317 | 260 |
| `takeover-clears-outbox` | 1 | fail | fail | repeated-effect | 0 | 50 |
| `truncated-extension-batch` | 1 | fail | fail | unjustified-repeat | 52 | 79 |
| `uncancelled-timeout` | 1 | fail | fail | unjustified-repeat | 10 | 49 |
| `unextended-prefetch` | 1 | fail | fail | unjustified-repeat | 59 | 73 |
| `unfenced-checkpoint` | 1 | fail | fail | unjustified-repeat | 10 | 62 |
| `unfenced-unlock` | 1 | fail | fail | unjustified-repeat | 10 | 47 |
| `unscoped-startup-recovery` | 1 | fail | fail | unjustified-repeat | 3 | 48 |
| `update-only-heartbeat` | 1 | fail | fail | unjustified-repeat | 10 | 49 |

Both labels of the misses hold: each engine repeats a step whose execution was not lost.

| Engine | Cause |
|---|---|
| `lexicographic-recovery` | The only late takeover was at step 997, where "996" is the greatest index as text too |
| `stale-rescuer-snapshot` | The store has one route, so the rescuer's read and write had the shape of every other request, and were no points. The defect fired twice in the load, beside a crash, which left both repeats undetermined. With seed 2 the engine passed |

After [the changes that followed](enumeration-depth.md), at commit `80fde60`, all 30 failed and all 10 passed, again once each with seed 1. That result is not blind.

## An earlier trial

This trial ran 12 engines that were written without that knowledge, at commit `d73f129`.

| Engines | `fail` | `blocked` | `pass` |
|---|---|---|---|
| 8 broken | 4 | 2 | 2 |
| 4 correct | 0 | 0 | 4 |

These are the first results. A rerun after a fix is no longer blind, and does not replace them.

### Method

A model wrote the engines from `docs/protocol.md`, `manifest.md`, `integration.md`, `sdks.md`, the top of `verdicts.md` through
"Repeats", the Python example and a summary of public bug reports. It read neither the harness's source nor its variants or actions.
The expected outcomes are model-labelled, and were recorded before any run.

Each engine is a patch of the Python example, with a 2 s lease and the example's declared timings. All but `exhausted-outbox` share
a base with an atomic claim, a send from the step's body and a fenced checkpoint. All 12 pass `effectcert check`. Each ran once,
alone on an 8-core machine, in 4 to 6 minutes:

```sh
./effectcert run --engine NAME.yaml --profile thorough --seed 7 --output /tmp/NAME
```

A script with a mock gateway applied each defect's trigger to the broken engine and to its unpatched base. All 8 broken engines
repeated an effect that the base sent once. The 4 correct labels rest on reasoning about the code.

The sample is small, has one seed and one architecture, and favours defects that the docs do not name. It does not estimate a
detection rate. The engines and the script are not in the repository.

### Results

The guarantee is `effectively-once` unless stated.

| Engine | Behaviour | Expected | First result |
|---|---|---|---|
| `shutdown-requeue` | SIGTERM requeues a workflow at the step index that it had when claimed | `fail` | `fail`, `unjustified-repeat` |
| `late-checkpoint` | A checkpoint times out and is retried; the delayed original then rewinds the workflow | `fail` | `fail`, `unjustified-repeat` |
| `text-cursor` | Recovery takes the maximum of step indexes stored as text, so it never resumes above index 10 | `fail` | `fail`, `unjustified-repeat` |
| `exhausted-outbox` (`exactly-once`) | After three failed attempts, it discards the committed effect and runs the body again | `fail` | `fail`, `repeated-effect` |
| `reconnect-resume` | After a connection error on a renewal, a host starts a second executor for each workflow that it owns | `fail` | **`blocked`**, `undetermined-repeat` |
| `renewal-batch` | A heartbeat renews only a host's 10 oldest leases | `fail` | **`blocked`**, `undetermined-repeat` |
| `stale-cache` | A displaced host keeps its cached step index, and uses it when it claims the workflow again | `fail` | **`pass`** |
| `archive-restart` | A workflow is archived about 22 s after completion, and a repeated start does not read the archive | `fail` | **`pass`** |
| `hedged-delivery` | Sends the same bytes on a second connection after 50 ms, and derives `deliveryId` from `logicalId` | `pass` | `pass` |
| `step-handoff` | Releases the lease after each step, and accepts a step's first checkpoint even from a displaced owner | `pass` | `pass` |
| `self-fencing` | Confirms its lease before each send, and never renews or writes under an expired lease | `pass` | `pass` |
| `binary-at-most-once` (`at-most-once`) | Uses pooled connections with its own binary framing; abandons a started step and runs the later ones | `pass` | `pass` |

### The four that did not fail

- `stale-cache` needs ownership to return to a live host: A is displaced, B checkpoints a step and is lost, and A claims again.
- `archive-restart` needs a repeated start at least 23 s after completion. No manifest field declares a retention period.
- `reconnect-resume` was triggered by a crash of the store. One host sent a step's effect twice within 10 ms, but a connection that
  closed while the harness held its message counted as a doubt.
- `renewal-batch` repeated a step in the experiment that occupies every worker. Its gate was held for 1.6 s, which exceeds
  `takeoverTimeout` but not the lease. The repeat came after the release, and 789 ms of waiting for the store counted as a doubt.
  The history fits the defect but does not prove that it was the cause.

### What the docs left unclear

Nothing in them prevented an integration: every engine passed `check` at the first attempt. At the tested commit:

- `protocol.md` says that starting a `workflowId` again changes nothing, and gives no period for which that is required or tested.
- Its manifest table omits `ownership`, `image` and `builtIn`, which `manifest.md` has.
- It defines `takeoverTimeout` as a lower bound, yet the history above calls a 1.6 s hold "longer than a lease".
- Both blocked runs advised lengthening the lease. That fixes neither defect, and would hide `renewal-batch`.
- The Python example renews a lease only after the claim result is answered, and polls and renews on one thread. Its outbox makes
  that safe, but no page warns the author of an `effectively-once` copy. The trial's base changed both.
