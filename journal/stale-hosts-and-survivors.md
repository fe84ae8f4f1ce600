# Restarting stale hosts without erasing late duplicates

## Problem

The judge keeps one flag for each process: once a fault has ended one of its idle connections, each later repeat of an unsettled step is undetermined. A cell runs hundreds of
experiments on the same hosts, so after its first reset or crash of the services it could convict nothing. `checkpoint-from-replica` was `blocked` in 0.4.0 for a connection that the previous experiment had closed.

The remedy, a restart, worsens a wrong pass that had been found by reading: a fault arms a duplicate in a host's memory, and a later experiment kills that host first.
`effectively-once-late-retry-1m` runs a body again one minute after its completion write met a connection error.

| `thorough` with the dropped messages and crashes of 2-step workflows, a window of 70 s, 4 cells, 3 shared cores, seed 1 | Outcome | Experiments | Until the quiet phase |
|---|---|---|---|
| 0.4.0 | **pass** | 166 | 267 s |
| With survived faults | `fail` | 166, and 2 again | 264 s |

The second run preceded the proxy's records of ended connections, so it restarted no stale host.

## Restarts

| Option | Result |
|---|---|
| A query on the proxy | Planned first. The proxy does not know when a service is down, so `StaleIncarnations` reads the cell's records, with twice the judge's margins |
| The judge's own `ConnectionFacts` | Not built. It needs a plan and clocks from the declarations, before every job |
| Restart right after the experiment | Rejected. A replay would erase what its one experiment had armed, and would have to run it twice |
| Restart before the next job | Chosen. The fault-free workflow that ends a job still runs on the old hosts, so a host that a reset has wedged is found |
| Restart only the flagged host of an engine with peers | Rejected. Its exit flags the others, so all three exit before any starts |

A restart with an unfinished workflow could excuse its repeat or resume it. Such a cell is retired instead, and its run could not pass anyway.

## What "each fault" covers

A survived fault is a planned experiment with one action that ends no host and shifts no clock, without a precondition or as a scenario, in its first repetition. That is every such action,
with every release, at every traced point of every workflow shape that has an experiment without a precondition. The set is a predicate on the experiment, so it follows from seed, profile, manifest and traces.

| Left out | Why |
|---|---|
| The other preconditions, and repetitions | They stage the same actions at the same points. An engine whose pauses close connections could run most of them twice |
| Sequences | They are sampled, and each of their actions is covered alone |
| A crash or a stop, which can arm the successor or the restarted process | Each would need a cell of its own until the seal. The load's last restarts do live through the window |
| The memory of a service | Crashes of the services share the surviving hosts, and must come last because they flag them |
| Clock faults | Their cells run one at a time, and a skewed host is restarted |

## Scheduling

| Option | Result |
|---|---|
| Cells of their own for survivors | Not built. They cost memory, and `--cells 1` would have none |
| A barrier between two phases in the run's queue | Not built. A late retry breaks the order, and the agents' protocol would change |
| Order the queue, derive the rest from the records, and let each agent stage those again | Chosen. The order is only an optimization, so any spread over cells gives the same coverage |

Faults that flag nothing run last, and so count both as a clean and as a surviving attempt. They are not handed out while a trace is running, since that trace's crashes would follow them.
Resets and crashes of the services run twice: first on clean hosts, which can convict an unsettled repeat, and then on shared ones, where a late duplicate is settled and so still fails.

A host that exits by itself upon a fault would erase the others' attempts for ever. That fault is waived, since its host did not survive it, so each round makes progress.

## Cost

Each row is one run. The first two shared 3 cores with each other, on a busy machine.

| Run | Attempts | Hosts restarted as stale | Cell time for those restarts | Run again at the end |
|---|---|---|---|---|
| 15% of `thorough`, reference engine, 12 cells | 382 | 99 of 273 host starts, before 51 jobs | 39 s, beside 2,080 s in experiments | 22 experiments, in 23 s of 442 s |
| Only crashes of the services and the scenarios, a Python engine on Redis, 4 cells | 154 | 236 of 264, before 90 jobs | 75 s, beside 630 s | About 40 |
| `quick`, reference engine, 3 cores | 29 | Not counted | | 1 experiment, in about 3 s of 54 s |

So the restarts add over half to the host starts, and 2% to the cells' time. No cell is added. Neither 2 cores nor a whole certification was measured.

## Open

`checkpoint-from-replica` repeats a settled step only if its replica is still resynchronizing, which takes 5 s, from an earlier crash of the services. So 0.4.0 exposed it through two consecutive experiments.
It **passed** the second run above, whose filter selected only 2-step workflows. Its defect ran five times, each time on a step that was not settled. The restart puts about 0.8 s between two experiments, which may have
narrowed that chance; the wider filter and all of `thorough` were not run. A replay of a crash at the submission, a slow step 1 and a second crash did not trigger the defect. Only a fault that holds replication exposes it by construction.
