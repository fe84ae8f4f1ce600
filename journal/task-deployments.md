# The agent's side of tasks

**Problem.** [Tasks](tasks.md) need a deployment with its own streams, window and seal. An agent had one gateway for a run, and one queue that knew every attempt.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What is an item? | A batch; one job with its history of attempts; one job | One job. The judge derives a result from one task alone, so a cell repeats undisturbed misses itself, and only noise returns a job to the queue |
| Who stages erased faults again? | Follow-up items; the judge's result; the cell before its window | The cell. A result comes only after the window, so it would cost a second one. The price is that one cell's repetitions are serial |
| Order of jobs | Measured durations, as before; an estimate from the job | The estimate, which is a pure function and needs no state in the coordinator |
| Threads | Event loops for each gateway; shared ones | A run's cells share the loops of their gateways, proxies and host clients, and one sandbox. A main task has its own, so its repetition gets a fresh directory |
| Canaries of a cell | Only in its window; always | Always, since the judge takes any lapse for a stall. Four in each `canaryLapse`, not eight |

## Saturated processors

A DBOS host resent a step after 43 and 72 s, against a limit of 35 s. The load is 1 for any length of the run queue, and a starved host still answers health checks, so no record showed it.
This kernel has no `/proc/schedstat`, and pressure stall information ignores the affinity mask. So a thread computes for a few milliseconds, and compares wall time with processor time:

| Busy threads on 4 cores | Expected | 2 ms | 5 ms (chosen) | 10 ms |
|---|---|---|---|---|
| 0 | 1 | 1.17 | 1.05 | 1.03 |
| 4 | 2 | 2.08 | 1.99 | 2.03 |
| 16 | 5 | 4.07 | 4.78 | 5.03 |

The minimum of working cells was one for each core, whatever the load. It is now divided by this slowdown. Cells record it, and a late resend of an unfinished step that it covers discards the cell.
In a replay of a crash at step 997 with a limit of 11 s and 28 busy threads, DBOS resent after 25 s. The next cell took 2.1 s, and the replay passed. The full-size run was not repeated.

**Wrong guess.** The slowdown first also multiplied both margins of idle time. A cell's own start has a slowdown of 2, so small machines got too few cells. Harness times of the reference engine on 4 cores, alternating, on a busy machine:

| Profile | Margins multiplied | Before tasks | With tasks |
|---|---|---|---|
| `quick` | Both | 45, 48 s | 46, 57 s |
| `quick`, during a CI run | That for jobs | 64, 57, 57 s | 49, 69, 52 s |
| `quick` with 8% of the experiments | That for jobs | 96, 88 s | 123, 105 s |

Neither is multiplied now, and the last row was not measured again. About 10 s of its loss were serial repetitions of erased faults. A cell also idles for a step of the coordinator between two jobs.

## Slow races

The last races of a DBOS certification ran at under one effect a second for 110 to 130 s. One kind of staggered race holds a follower that owns a row lock, so the winner cannot complete, and the race lasts `barrierTimeout`.
The plan gave 6 kinds to 12 groups in turn, so two groups had all 20 of those. Each kind now takes all groups in turn. With 3 groups and 6 such races, the phase fell from 37 to 19 s.
A shorter wait was rejected, since only a threshold could tell a blocked winner from a slow one.

## Bugs that runs found

| Bug | Fix |
|---|---|
| An idle cell writes only canaries, which bypass the writer's backlog. So an outage of the witness used up its drain deadline | A lapse of canaries counts as an outage |
| An engine that delivers nothing got six rounds of cells | The coordinator had dropped the report's flag. Failed controls also start no cell again |

## Not done

- The services' member still has hosts. The load's faults of services are anchored at steps of group 0 and applied by that group's agent, so a member without hosts needs a signal between agents. It gets no cells while another machine can take them.
- Workflows do not move away from a slow agent. A workflow's group fixes its hosts, races and faults in the schedule, and the judge reads its records on that agent's clock.
- The sandbox's monitor took 0.9 cores for 2,500 processes. Longer intervals would delay the detection of a leak.
