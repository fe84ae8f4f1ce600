# Scenarios as experiments

## Problem

Two mechanisms staged faults. Scenarios had scripts, planned spares, a joint crash of the services and 700 lines of rules that derived whether each was
staged. Experiments had an interpreter, retries and their own rules. A scenario's finding could not be replayed, and each new action belonged to only one of the two.

All times below are single runs of `quick` on a 32-core machine with a load average of 60 to 200, on cores that low-priority builds also used. That roughly
doubled processor times, so only runs in one row or table compare.

## Where they run

The reference engine's scenarios take about 130 s of a cell's time, nearly all of it waiting for leases.

| Option | Result |
|---|---|
| Pairs or triples of the main deployment's hosts | Not built. It starts no process, and is the cheapest. But any host can take over a step, so one experiment's fault hits another's successor, and a crash of the services hits all. Those were the reasons for the spares and the joint crash |
| Several workflows under one fault | Not built. The interpreter and the attribution of findings assume one workflow |
| One cell | 130 s, by addition |
| As many cells as the machine allows (chosen) | Each scenario is alone in its deployment, is retried after noise, and can be replayed. Each cell costs four process starts |

The choice costs time on a small machine. Processor seconds of the reference engine on 2 cores:

| | Hosts | Stores | Agent | Witnesses | Coordinator | Sum | Whole run, s |
|---|---|---|---|---|---|---|---|
| Scripts on pairs | 20 | 8 | 22 | 25 | 11 | 86 | 53 |
| 8 cells, two starting at once | 49 | 32 | 34 | 32 | 13 | 160 | 88 |
| 6 cells, one starting at a time; RocksDB's library unpacked by the build | 36 | 23 | 30 | 30 | 16 | 135 | 75 |
| Also only C1 in the coordinator, less compilation in the store, and the catalog's order | 33 | 17 | 29 | 29 | 9 | 117 | 67 |
| Scripts on pairs, directly after that run | 17 | 7 | 21 | 24 | 9 | 78 | 50 |

In a quieter minute, with the deferral below, the run took 44 s and the sum was 67. A profile of the agent was flat: no method took 1%.

We had guessed that cells, which mostly wait, would be nearly free. On 2 cores the run is bound by processor time, so the roofline is half the sum.
The target of 40 s needs a sum below 70, and the harness's own processes take 67 of that.

| Change | Its own effect |
|---|---|
| One start at a time on 2 cores, and a cell's controls before its first scenario | Discarded attempts fell from 6 to 9 a run to 0 or 1. The two were not measured apart |
| No idle baseline if the run has only scenarios | One heartbeat time for each cell: 1.75 s for the reference engine and 8 s for Quartz, by calculation |
| RocksDB's library unpacked by the build | A store's processor time fell from 1.7 to 1.3 s |
| Only C1 in the coordinator of `quick` | Its compiler threads fell from 8.1 to 1.9 s |
| Deferring records that no response awaits by up to 100 ms, to share batches | The witnesses fell from 26.0 s to 22.5 s in two runs, which is 3% of the sum. Dropped, since a crashed agent would lose more records |
| The catalog's order, longest first | Not measured. Before it, a 6 s scenario was among the last four to start |

Real engines gained little. On 4 such cores, the time outside the load and the quiet window was 63 s for db-scheduler, 82 s for DBOS, 87 s for Quartz, 147 s for Temporal
and 43 s for BullMQ. The target was half of 60 to 120 s. In db-scheduler's run a cell took 5 s to start, and the longest scenario lasts `recoveryDeadline`, which is 20 s.

Scenarios end before the load if they are the only experiments. The load saturates 2 cores, and noise in a running scenario can block a correct engine.

## What the interpreter lacked

The first guess was that the existing actions at gates and effects would do. Reading the variants against them showed otherwise:

| Scenario | Why the nearest experiment is weaker | Addition |
|---|---|---|
| All | A rival's dispatched claim never met a live or displaced owner | The precondition `contended` |
| `stale-owner` | If the successor waits at its gate, the resumed owner finishes first, and a fence that accepts any live lease then stops the successor | The release `successor-at-effect` |
| `lost-reply/…`, `…/after-ack` | They need a trace | The points `claim` and `ack`, and the action `lose-replies` |
| Partitions at the gate | The owner stayed at its gate, and never sent into the partition | Five actions that release it |
| `stop/effect-stored` | The ack followed the signal at once | `stop-host-before-ack` |
| `successor-crash` | A successor can send before the first crash is confirmed | Its ack waits for up to the settle time |
| `restart-after-takeover` | New. The shared services used to restart after other scenarios' takeovers | |

The checks of a manifest's takeover, ownership and step timeout read only scenarios. They assume that nothing else disturbed the owner, which pairs of faults break.

Running the controls first exposed an assumption: leading control workflows had equal payloads in the judge's plan of a cell, but not in the agent's.
Correct engines were blocked for altered payloads until a cell's controls kept their own.

## Stored runs

Formats 1 and 2 keep their schedules in `plan.legacy`. Release 0.2.0 derived each scenario's result from the records before it stored it, so today's
judge reads that result, and the 700 lines are gone. Release 0.1.0 confirmed no hold, so its passes are `blocked` under today's rules, as nearly all
already were. Format 1 stored no schedule, so its catalog and scheduler must stay.

## What was given up

The main deployment's services no longer crash. A defect of recovery that needs hundreds of stored workflows is now met only by the cells of `thorough`,
which accumulate them.
