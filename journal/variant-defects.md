# Making a variant's defect reach the witness

## Problem

The reference engine has two defences, the claim and the fence at commit. A variant that breaks only the claim is repaired by
the fence, harms no receiver and must pass. `optimistic-win` is that case, kept as an honest variant.

## Decision

Variants substitute host parts, and all run the unmodified store's fence. Switches in the store were the alternative, and would
have put defects into the code that engine teams copy. A read-then-write claim gets past the real fence because all racers
derive the same next epoch from the same read.

A durability defect is a recovery that `VariantStore` runs on the database before the store opens it. It repeats the store's
key layout. If the layout changes, the recovery deletes nothing, the variant passes and its expectation fails.

## What failed

In the first run of all 39 variants under `quick` with seed 1, 38 had their expected result, and `startup-adoption` passed.
Its ground-truth log showed no repeated step, so the verdict was right and the variant was wrong.

The first guess was that the fence refused a cold adopter after a warm owner had completed, so the adopter was made to skip
the fence. That was not enough: 2 of 3 seeds still passed, and in the one examined the restarted host had adopted nothing. A commit
to the variant's index row starts a lease on that row. When it expires, a host takes the row over and completes it, and the
store refuses all later index entries.

Once the index used write-once rows, the fence was restored, which leaves the variant with one defect. The adopter uses the
owner's epoch, so the fence accepts both. `selftest --variants startup-adoption --seeds 5` gave `repeated-effect` 5 times.

## Defects that need two events

A model acting as a new user wrote an engine with six invented bugs, and five got `pass`: no scenario provoked them. One
variant now stands for each missing scenario. Each was run before its scenario existed, because a variant that an older
scenario catches does not test the new one. The command is `selftest --variants NAME --seeds N`.

| Variant | Scenario | Without it | With it |
|---|---|---|---|
| `volatile-outbox` | `successor-crash` or `branch-crash`: an owner crashes with the services | 3 of 3 pass | 5 of 5 fail |
| `outbox-pop` | `successor-crash`: the second crash | 3 of 3 pass | 5 of 5 fail |
| `prefix-cursor` | `branch-crash` | 3 of 3 pass | 5 of 5 fail |
| `purged-completion` | `resubmission-after-restart` | 3 of 3 pass | 5 of 5 fail |

`outbox-pop` loses a delivery only until the successor's ack. Losing it at every second takeover would let two unrelated
faults on one long load workflow expose it. `purged-completion` deletes the workflow instead of resetting it, so it needs
both the repeated start and the dispatch.

## Effectively-once variants

Only one broken variant declared `effectively-once`, although every real engine does. Nine more now do, with three correct
engines whose repeats are awkward. All build on `send-then-record`, which repeats about 30 steps in a `quick` run by itself.

Three need a store with other lease rules. `StorePolicy` sets the lease's duration, whether a commit renews it, and a pause
between batches. It cannot weaken the fence. A policy was chosen over a proxy in front of the store, which can delay
requests but cannot stop a commit from renewing a lease.

- `slow-store` blocks the store three times for 1.6 s. One pause would not do: the queued heartbeats renew the leases before a
  rescuer's claim arrives. With several, a poll finds the expiry in one batch and the claim is first in the next.
- `rare-rerun` keeps its timer as a workflow in the store. A timer in a host's memory would die with a crash under load, and
  the variant would then be correct in some runs.
- `double-requeue` waits until another host has taken the copy. Otherwise the copy would start after the workflow's completion,
  and would test settlement instead of one repeat for each loss.
- `local-outbox` waits 20 ms between saving and sending, so that crashes under load fall between the two. The next incarnation was
  the first to send 7 or 8 executions in each of three runs.

Each ran once under the overlap rule that preceded the ownership model, and on seeds 1 and 2 under the model's first version.
No variant was changed afterwards. Repeated steps are counted in the ground-truth logs of those two seeds.

| Variant | Expected | Overlap rule | Ownership model | Repeated steps |
|---|---|---|---|---|
| `rare-rerun` | fail | blocked | fail, fail | 37, 43 |
| `replayed-takeovers` | fail | pass | fail, fail | 71, 62 |
| `no-heartbeats` | fail | pass | fail, blocked | 16, 32 |
| `unrenewed-drain` | fail | pass | fail, fail | 39, 36 |
| `inherited-deadline` | fail | pass | blocked, blocked | 39, 19 |
| `rejected-completion` | fail | blocked | fail, fail | 44, 52 |
| `stale-assignment` | fail | blocked | fail, fail | 57, 76 |
| `unchecked-completion` | fail | pass | fail, fail | 506, 326 |
| `double-requeue` | fail | blocked | fail, fail | 37, 47 |
| `step-timeout` | pass | pass | pass, pass | 14, 23 |
| `slow-store` | pass | blocked | pass, pass | 83, 85 |
| `local-outbox` | pass | blocked | pass, pass | 56, 41 |

In both blocked runs of seed 2, the slow step's owner won its claim under 40 ms after a lost-reply fault on the same host had
healed. The judge allowed for a stale pooled connection, so the only repeat that showed the defect was undetermined.
