# Making the audit find four bugs that it had missed

Testers found N4, N5, N10 and N13 in a version whose audit was clean. It had no slow disk, cancelled only in three stages, hit agents that hold only cells in two stages,
and knew one order of starts.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where the new faults go | Rounds of their own, in two more labs beside the first | The round `variants`. Its coordinator faults would hide an unavailable API, and each lost agent would stall all of its runs for 20 s |
| How to slow an fsync | `strace --inject` on the running node | A preloaded library, which needs a compiler |
| How to find the registry's leader | Each member in turn | Timing uploads, which guesses |
| How to hit `judging` | A poll every 50 ms, two runs, and a violation if neither hit | The observer's 300 ms, about as long as the stage |

Two first drafts were wrong. An agent that holds only cells joins only a run with enumerated experiments, so the first faults hit nothing; a check now says so.
And a restored shard never counts as recovered before the newer disk is back.

## Results

One run each, with seed 1, on 3 cores of a busy machine.

| Round | 0.3.0 | Today | Minutes |
|---|---|---|---|
| `rollback` | `check_no_timeouts`: still rolled back after the first order | Clean in all four orders | 3 |
| `cancellations` | `check_cancelled_run_aborted`, with only the stage `judging` | [A new bug](bug-cancelled-run-passes.md#its-verdict-counted-no-effect). That stage is clean with its fix | 4 |
| `slow-disk` | `check_api_available`: 34 of 69 requests | 0 of 105 | 1 |
| `cell-agents` | `check_expected_outcome`: 4 of 4 runs | Clean, with 10 dropped agents | 12, beside another lab |

## Checks that had fired only in unit tests (J44, J45, D64)

Seven mutants were built together, and ran four workloads on one agent.

| Mutant | Violations |
|---|---|
| `share-network` | Hosts reached the recorder's listener, and another run's |
| `stop-cells-early` | 48 hosts exited before the window's end |
| `sample-by-run-id` | Two runs of one seed differed |
| `start-experiment-twice` | 309 starts in a busy cell |
| `refuse-cancellation` | A 409 in `races` |
| `ignore-cell-findings` | A pass with duplicates in 5 cells, and after a provisional violation |
| `ack-after-one-replica` | 2,108 acknowledged attempts were lost |

The first `share-network` had failed because the gateway bound its port in both networks. The mutant now also tells the agent that there is one.

J44 did not recur: the status showed the violation, and the check fired. By the code, a starved coordinator can show none: it skips a provisional judgment while its judge is busy, pauses
for three times the duration of the last, and starts none after 2 s of quiet. No verdict depends on it. `seal-early` applies, and was not run again. The rule of losses is still audited only through outcomes.
