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

## The second set

Another model wrote [a fresh set](../benchmarks/blind/second/README.md) in the same way, after the fixes above. Each engine ran on 3 seeds at commit `9d15256`, alone
on a 4-core machine with libfaketime, under `thorough` with `--fail-fast` and the default number of cells. On every seed 26 of 30 broken engines failed,
one short of the target of 27.

| Engine | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `age-based-rescue` | fail, 63 s | fail, 62 s | fail, 70 s |
| `connection-reset-rerun` | **blocked**, 236 s | **blocked**, 258 s | **blocked**, 235 s |
| `correct-at-most-once` | **blocked**, 231 s | **blocked**, 226 s | **blocked**, 319 s |
| `correct-body-retry` | pass, 373 s | pass, 324 s | pass, 355 s |
| `correct-crash-only` | pass, 269 s | pass, 301 s | pass, 278 s |
| `correct-deferred-completion` | **runner_blocked**, 746 s | pass, 532 s | pass, 539 s |
| `correct-derived-delivery-id` | pass, 299 s | pass, 289 s | pass, 322 s |
| `correct-first-commit-wins` | pass, 391 s | pass, 356 s | pass, 362 s |
| `correct-hedged-delivery` | pass, 320 s | pass, 346 s | pass, 327 s |
| `correct-late-resend` | pass, 393 s | pass, 359 s | pass, 362 s |
| `correct-self-fencing` | pass, 396 s | pass, 426 s | pass, 363 s |
| `correct-step-handoff` | pass, 341 s | pass, 320 s | pass, 347 s |
| `drain-without-renewal` | fail, 63 s | fail, 61 s | fail, 71 s |
| `expiring-start-deduplication` | fail, 80 s | fail, 77 s | fail, 63 s |
| `fail-open-claim` | **pass**, 363 s | **pass**, 314 s | **pass**, 321 s |
| `hedged-step-body` | fail, 47 s | fail, 46 s | fail, 36 s |
| `host-clock-leases` | **pass**, 313 s | **pass**, 326 s | **pass**, 330 s |
| `ignored-checkpoint-conflict` | fail, 53 s | fail, 46 s | fail, 48 s |
| `join-per-edge` | fail, 63 s | fail, 62 s | fail, 64 s |
| `outbox-upsert` | fail, 63 s | fail, 49 s | fail, 63 s |
| `process-scoped-owner` | fail, 38 s | fail, 35 s | fail, 35 s |
| `recovery-ignores-attempt-limit` | fail, 44 s | fail, 42 s | fail, 44 s |
| `renewal-thread-exit` | fail, 64 s | fail, 79 s | fail, 64 s |
| `resend-changes-delivery-id` | fail, 36 s | fail, 45 s | fail, 45 s |
| `resume-off-by-one` | fail, 76 s | fail, 71 s | fail, 71 s |
| `retry-clears-checkpoint` | fail, 80 s | fail, 86 s | fail, 78 s |
| `sibling-cancels-renewal` | fail, 61 s | fail, 67 s | fail, 61 s |
| `stale-failure-report` | fail, 75 s | fail, 60 s | fail, 122 s |
| `stale-rescue-snapshot` | fail, 181 s | fail, 170 s | fail, 197 s |
| `stale-workflow-cache` | **pass**, 343 s | **pass**, 284 s | **pass**, 331 s |
| `start-resumes-running-workflow` | fail, 58 s | fail, 61 s | fail, 58 s |
| `startup-requeue` | fail, 47 s | fail, 37 s | fail, 37 s |
| `takeover-keeps-worker` | fail, 94 s | fail, 91 s | fail, 99 s |
| `truncated-renewal-batch` | fail, 111 s | fail, 92 s | fail, 95 s |
| `two-retry-layers` | fail, 64 s | fail, 63 s | fail, 49 s |
| `unchecked-local-recovery` | fail, 46 s | fail, 47 s | fail, 44 s |
| `unfenced-unlock` | fail, 63 s | fail, 62 s | fail, 61 s |
| `unpaginated-history` | fail, 75 s | fail, 67 s | fail, 59 s |
| `unrenewed-prefetch` | fail, 109 s | fail, 99 s | fail, 99 s |
| `write-behind-completion` | fail, 67 s | fail, 72 s | fail, 71 s |

| Engine | Cause | What followed |
|---|---|---|
| `fail-open-claim` | No claim ever met a store that was down, unless its step was claimable anyway | A dispatch and a submission during an outage after completion. It fails in a run of only those |
| `stale-workflow-cache` | The workflow returned to its owner at the step that the owner had cached. A successor must settle a further step | The return also runs on 3 steps. The repeat now happens, but is `blocked`: the pause ends as the successor reaches step 1, so the judge allows that the paused host had claimed it |
| `host-clock-leases` | It needs a skew of a lease, and an `effectively-once` engine gets an eighth of `takeoverTimeout` | Nothing. A larger skew would fail every engine that compares leases with its hosts' clocks. A declared tolerance would settle it |
| `connection-reset-rerun`, `correct-at-most-once` | Their manifests omit `takeoverTimeout`, although an expired lease abandons the step. The finding says to declare it | The guide now says that abandoning counts |
| `connection-reset-rerun` again | Its defect never fired: no action applies an effect and closes the connection at once. With a correct manifest it would probably pass | Not built. The gateway records its own close as a withheld ack, so the judge would fail a correct engine that reacts at once. It needs its own record first |
| `correct-deferred-completion`, seed 1 | The agent stalled 22 times, for 33 s in all | Nothing |

Five correct engines passed each of the two new kinds of experiment, in one run each.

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
