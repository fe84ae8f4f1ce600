# Blind trial

The built-in variants were written with knowledge of the harness, so they cannot show how it does on unseen engines. This trial
ran 12 engines that were written without that knowledge, at commit `d73f129`.

| Engines | `fail` | `blocked` | `pass` |
|---|---|---|---|
| 8 broken | 4 | 2 | 2 |
| 4 correct | 0 | 0 | 4 |

These are the first results. A rerun after a fix is no longer blind, and does not replace them.

## Method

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

## Results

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

## The four that did not fail

- `stale-cache` needs ownership to return to a live host: A is displaced, B checkpoints a step and is lost, and A claims again.
- `archive-restart` needs a repeated start at least 23 s after completion. No manifest field declares a retention period.
- `reconnect-resume` was triggered by a crash of the store. One host sent a step's effect twice within 10 ms, but a connection that
  closed while the harness held its message counted as a doubt.
- `renewal-batch` repeated a step in the experiment that occupies every worker. Its gate was held for 1.6 s, which exceeds
  `takeoverTimeout` but not the lease. The repeat came after the release, and 789 ms of waiting for the store counted as a doubt.
  The history fits the defect but does not prove that it was the cause.

## What the docs left unclear

Nothing in them prevented an integration: every engine passed `check` at the first attempt. At the tested commit:

- `protocol.md` says that starting a `workflowId` again changes nothing, and gives no period for which that is required or tested.
- Its manifest table omits `ownership`, `image` and `builtIn`, which `manifest.md` has.
- It defines `takeoverTimeout` as a lower bound, yet the history above calls a 1.6 s hold "longer than a lease".
- Both blocked runs advised lengthening the lease. That fixes neither defect, and would hide `renewal-batch`.
- The Python example renews a lease only after the claim result is answered, and polls and renews on one thread. Its outbox makes
  that safe, but no page warns the author of an `effectively-once` copy. The trial's base changed both.
