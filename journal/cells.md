# Where experiments run

## Problem

An engine has over a thousand single faults, and each takes a few leases. They must run side by side without one's fault
excusing another's repeat, and a third of them crash a process. The judge, the witness and the seal knew one deployment whose
plan is drawn from the seed, but experiments come from traces that exist only once the run has begun.

## Cells or the shared deployment

| Option | Result |
|---|---|
| Experiments on reserved hosts of the main deployment, as scenarios are | Not built. Without a dispatch any host can claim the workflow, so no host can be reserved. A crash of the services is a loss for every step in flight, so those experiments must run alone: 290 service starts in one `thorough` run, at about 5 s each, are 24 minutes |
| One whole run for each cell | Not built. Each needs its own witness streams, seal and quiet window, and something must still combine the verdicts |
| Cells inside one run | Chosen. 1,543 experiments took 9.6 minutes on 16 cells, which is 160 a minute. The scenarios of the same run staged 24 faults in 17 s on 8 hosts, or 85 a minute, and have no more to stage |

## Records

| Option | Result |
|---|---|
| Run-wide indexes, with a range for each cell | Rejected. The number of cells and of their workflows is not known in advance, and every rule would have to ask whether a fault belongs to a step's deployment. One rule that forgot would excuse a duplicate |
| Streams for each cell | Rejected. Streams are registered before the first ack, and one clock and one sequence must order the quiet window |
| An envelope in the agent's streams | Chosen. It costs one or two bytes a record. A cell is read back as evidence of its own, with a plan built from its declarations, so no rule changed, and isolation holds by construction |

The reference engine's `thorough` bundle has 19 MB.

Two wrong guesses. We took a cell's payloads from the main plan, whose control steps share one payload; the first judged run was
`blocked` for altered payloads. And we expected a cell to borrow the main deployment's controls, but a replay has no main
deployment, so each cell runs two of its own.

## Sharing among agents

| Option | Result |
|---|---|
| A queue in the coordinator | Not built. A successor would need its state, and cells would idle during a takeover |
| Each agent traces for itself, and keeps what an experiment's id assigns to it | Built first, since agents then exchange nothing. It was wrong: at a point that only some agents traced, the other agents' shares never ran, and no record showed it. A run also waited for its slowest agent |
| One plan and one queue on agent 0, from which every agent takes jobs | Chosen. A run cannot continue without agent 0 anyway. An experiment's agent now depends on timing, but the set of experiments does not |

A dropped agent's finished experiments are repeated too. Their cells have no quiet window, and counting them would weaken P3. Since
the quiet window is most of a certification's time, most losses fall into it, so an agent must be able to leave that phase again.

## Capacity

We guessed that cells only wait for leases, and that memory would bound them. Processor time does. With 16 cells of the reference
engine on a shared 32-core machine:

| Part | Cores | PSS, MiB |
|---|---|---|
| The cells, and the 8 idle hosts of the main deployment | 2.0 | 2,361 |
| Agent | 1.2 | 180 |
| Three witness nodes | 0.56 | 511 |

On a quiet 8-core machine, 32 cells kept the processors 72% busy and ran 4 experiments a second, which is 1.4 s of processor time
each. 4 of 1,598 needed a retry. A fixed number of cells would be wrong by a factor of ten between engines, so the pool measures
the machine instead.

| Change | Effect |
|---|---|
| No cell works while the processors are over 60% busy | With 64 hosts on 8 cores, the races kept all traces from running: the first ended after 93 s. One cell for every 4 cores now works before the load regardless |
| Deferring a cell's records by up to 100 ms, to share batches | The witness went from 0.56 to 0.47 cores in one run of each, under 3% of the total. Dropped |
| Taking idle agents of a lab for cells | Not built. The first runs would take the room that later ones need for hosts. Agents with `maxHosts: 0` leave that choice to the operator |
| Killing a cell whose fault-free workflow does not complete | Dropped. Only a quiet window proves that its effect was lost, so it keeps running |

## At full size

Both runs were `certification` of the reference engine under seed 1, on four 8-core machines that also held the witness and the
coordinator. The second had a quiet window of 10 s.

| | Load | Retries | Experiments landed | Harness time | Outcome |
|---|---|---|---|---|---|
| Experiments continue in the load while processors are idle | about 105 s | 69 | 2,449 | 420 s | `runner_blocked` |
| They pause for the load | 113 s | 24 | 2,453 | 466 s | `pass` |

We expected the pause to speed up the load. It did not, and it cost 46 s in this one pair. It stays because it keeps the load's noise
away from the cells.

The first run was blocked by two experiments whose only attempt the judge discarded for a stall, although the scheduler had not
retried them. Both use one function, so we had assumed that they could not disagree. But a stall is recorded after it began, and
the scheduler asked earlier. It now asks again once the queue is empty.

[Experiment speed](experiment-speed.md) continues this page.
