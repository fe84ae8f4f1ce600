# Checking that a new judge convicts what the old one did

## Problem

Every variant, blind engine and buggy release that version 0.4.0 fails must still fail after the rebuild of the loss logic. Under `thorough`, the 83 blind engines alone take
about three hours on 4 cores, so nobody would run that after each change.

## Options

| Option | Result |
|---|---|
| Judge stored evidence again | Not possible: the new judge reads records that the old proxy did not write |
| A script of its own around `run` | It would repeat the comparison, the concurrency and the cleanup of `selftest` |
| `selftest --suite`, with each engine's exposing experiment (chosen) | On 5 busy cores, 54 replays of broken blind engines took 650 processor seconds, and 89 replays took 10 minutes at three at a time |

## Finding the experiments

Recording them from `thorough` runs would have cost about 14,000 processor seconds. Each was instead guessed from the engine's documented trigger, among the experiments that the
enumerator produces, and replayed. 47 of 54 guesses failed their engine at once. For the rest, a run with `experiments.filter` found one.

| Engine | The guess | What convicts it |
|---|---|---|
| `asynchronous-commit` | A joint crash. The store lost the whole workflow, which is `blocked` | A crash of the store after completion, and a resubmission |
| `non-idempotent-publish` | A lost reply. The duplicate follows at once, but the host had lost a connection: the old judge gave `pass` in that replay, and the new one `blocked` | A dropped reply and a later delay, after 252 experiments of `thorough` |
| `stale-workflow-cache` | A pause at the gate, which leaves nothing in the cache | A pause at the effect |
| `stale-failure-report` | A refusal after the successor's completion | A refusal while the successor is at its gate |
| `fan-in-race` | The scenario `parallel-branches` | A delay at one of several messages, so it keeps a filter |
| Both expiring deduplications | A resubmission after an outage | A cell's own later resubmissions, so they keep a filter |
| BullMQ 6.7.16 | A pause that displaces the owner, which both judges leave `blocked` | The same sequence with a partition |

An engine whose experiment names a message keeps a filter, since a change to the shapes would invalidate a stored one. `non-idempotent-publish` is the exception, because it needs a new cell.

## Three misses of the first whole check

| Engine | Got | Cause | Change | Now |
|---|---|---|---|---|
| BullMQ 6.7.16 | `blocked`, 3 of 3 | [Two doubts about long polls](late-grants.md) | The judge | `fail` |
| `non-idempotent-publish` | `blocked` | The experiment's second fault held a request for 93 ms, just after the effect. It was a claim, but no record shows that it was not the completion write | The lost reply alone, which today's rule for a host that has reconnected convicts | `fail` in 5 of 5 replays |
| `asynchronous-commit` | `pass`, 3 of 5 | Its store commits once a second, and the replay's one crash came 160 to 190 ms after the submission | A short load with its crash of the services, and that experiment | `fail` in 6 of 6 runs |

A filter for that lost reply gave `blocked` in 3 of 3 runs. Its cell had run other experiments, so the host had spare connections and opened no new one. No record then shows that it had recovered from the reset.
A whole `thorough` still fails that engine, on both of seeds 1 and 2, after about 320 experiments. There a delay of the completion write for all of `recoveryDeadline` convicts it, among others.

The judge could ignore a held request that the races prove to be a claim. That would not have helped, since this hold was not classed as one, so the case is listed as a limit.

A whole `thorough` failed `asynchronous-commit` in its one run, with 180 findings. The load's crash misses the defect only if the store has committed every delivered effect just before it. So that case is very
likely to fail, but not certain. A filter for every crash of the services failed it too, but took 217 s instead of 72 to 109.

## A run with one scenario

Two small runs of the reference engine had been `blocked` on `pause-recovery`. That reproduced in 1 of 2 runs whose filter left only a crash. The block is right, since only a scenario's pause is certain to outlast a lease.
But the finding blamed the engine for no takeover after a short pause of the load. Such a fault now counts only if it was recovered, and the finding names the filter.

## Limits

- The experiments were confirmed with the new judge, and not each with version 0.4.0. That those engines fail under 0.4.0 is taken from the earlier trials.
- A correct blind engine replays only four scenarios. `--full` runs everything, and has not been run.
- `host-clock-leases` and `correct-at-most-once` are left out, because version 0.4.0 does not give them their labelled outcome.
