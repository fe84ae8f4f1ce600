# The audit of 0.5.0

**Problem.** `audit/run` had not completed since batches, the services' own agent, team limits and the profile `pull-request`. Its four labs on 14 cores finished no run of the main lab in 16 minutes.

**Cause.** Starvation. One lab with two runs uses 4 cores, half of that in the agents. Agents stalled for up to 5.3 s and disks for up to 5.5 s, so quiet windows did not accrue.
The 23 runs that finished lost no acknowledged attempt, and missed or invented no duplicate. Nine runs at once were no bug: only main tasks count toward `maxHosts`.
The 4,000 zombies came from Python as pid 1, and a shell now reaps them.

## Changes

- New checks: a refusal beyond `limits.runDuration`, `cancelledBy`, and `certificate.signed`.
- An experiment that landed in a batch may not run again, unless a stall overlapped the batch, or it had a repeat or an abandoned step. The check had ignored all batches.
- Checkpoints after each round and each pair of runs, and `check --partial`.

## Runs

All but the first ran at 7d5482427, in up to six labs at once on 30 cores, of which a quarter stayed idle. `outages` ran in another lab than `variants`, to fit the time.

| Seed | Rounds | Runs | Sealed and lost tasks | Acknowledged attempts | Faults | Result |
|---|---|---|---|---|---|---|
| 5867 | `coordinators`, `resumption`, on 4 cores | 9 | 118, 0 | 20,049 | 13 | One correct run was `runner_blocked`: [a bug](bug-dispatched-run-of-a-trace.md) |
| 502 | `variants`, `cells` | 24 | 486, 14 | 83,450 | 142 | Two violations, which were the checker's errors; see below |
| 502 | `agents` | 14 | 314, 41 | 36,993 | 28 | Clean |
| 502 | `coordinators` | 8 | 150, 0 | 18,270 | 13 | Clean |
| 502 | `outages`, `restart`, `rollback` | 6 | 120, 47 | 45,654 | 29 | Clean |
| 502 | `slow-disk`, `cancellations`, `upgrade` | 15 | 223, 2 | 24,459 | 3 | Clean |
| 502 | `resumption` | 2 | | | | Clean |
| 5867 | `coordinators` | 8 | 144, 0 | 18,031 | 13 | Clean |
| 5867 | `slow-disk`, `cancellations`, `upgrade` | 15 | 228, 2 | 24,323 | 3 | Clean |
| 5867 | `outages` | 5 | 126, 89 | 40,938 | 18 | Not completed. The checkout was updated during the round, so a coordinator's restart began a build, which failed |

Not run: `variants`, `cells`, `agents`, `restart` and `rollback` on seed 5867, and any mutant.

## A check that changed after it fired

The stricter check of batches reported two experiments that had landed in a batch and then run alone. Both had `ActionApplied` and then `ActionInapplicable`, which the judge counts as a miss,
and a miss in a batch must run alone. The checker had called them landed. It no longer does, which also makes its checks of coverage stricter. The same records are then clean; nothing was run again.
A review confirmed that the interpreter records such an action as inapplicable when it has held nothing by its release.
