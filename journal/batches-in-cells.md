# Running a batch in a cell

## Problem

An experiment cost the reference engine about 1.3 processor seconds, mostly for a process start and for polling while a lease ran out. The goal was a quarter of that, by
letting many workflows wait at their own points and share one fault. [batches.md](batches.md) has the planning and the judging.

## Result

Each row is one run on 4 or 5 cores of a busy machine, with a filter on the experiments of two steps. None is a comparison of alternating runs.

| Engine and experiments | Rounds | Landed in a round | Attempts alone |
|---|---|---|---|
| Reference: 316 single crashes, pauses and delays | 40 | 8.8 | 6 |
| Reference: 733, most of them pairs | 183 | 2.9 | 215 |
| DBOS: 348, single faults and pairs after a crash | 47 | 6.6 | 124 |
| BullMQ: single faults, the first 17 rounds of an early version | 17 | 5.9 | 50 |
| db-scheduler: the same, the first 28 rounds | 28 | 2.8 | 85 |

The first row ran beside the same experiments with `batchSize: 1`, and beside a run of 5 experiments, whose 74 processor seconds are subtracted.

| For each of the 316 | Alone | In batches | Gain |
|---|---|---|---|
| Processor seconds | 1.27 | 0.33 | 3.8 |
| Seconds of a cell, from start to end of the attempts | 5.8 | 1.1 | 5.2 |

**So single faults about meet the goal, and a whole run does not.** A quarter of the reference's certification has no key at all, which bounds its gain at 4, and half of it is pairs.
The prototype's gain of 13 had eight points that never block each other.

## A whole certification

One run of the reference engine on 32 cores passed in 203 s, with 3,655 experiments. Its attempts took 14,400 s of cell time and 2,344 process starts; in 0.4.0, 3,484 attempts took about 19,900 s.
An experiment that is staged again after a restart lands twice.

| Class | Runs | Landed | Seconds | Process starts |
|---|---|---|---|---|
| Rounds of pairs and sequences | 413 | 1,154 | 3,158 | 541 |
| Shared faults after a delay, alone | 183 | 183 | 1,691 | 209 |
| Pairs that no round had landed, alone | 275 | 229 | 1,558 | 380 |
| Schedules | 168 | 168 | 1,304 | 148 |
| Seeded samples, and the only experiments of their key or slow point | 233 | 233 | 1,281 | 232 |
| Scenarios | 334 | 334 | 1,244 | 339 |
| Rounds of single faults | 144 | 864 | 1,093 | 98 |
| Faults of a receiver connection, and store errors | 202 | 180 | 967 | 106 |
| Other exclusive actions, bursts and long workflows | 148 | 148 | 948 | 89 |
| Staged again, in rounds or alone | 102 | 212 | 590 | 57 |
| Losses of power, clocks, points without an id, and single faults that no round had landed | 133 | 133 | 564 | 145 |

The first guess was that small rounds of pairs cost more than they save. They do not: a pair alone takes 6.6 s and 1.45 starts, and the worst rounds, of the last two experiments
of a batch, take 5.9 s and 1.3 starts for each that lands. Rounds of nine or more take 1.5 to 3.3 s. So no cut-off helps, and only larger keys would.

| Not done | Calculated gain in cell time | Why not |
|---|---|---|
| Draw fewer kinds of second action for each first one, so that rounds have nine or more | 14% | A run would have fewer combinations of two actions |
| Batch the pairs after a delay by the point of that delay | Up to 6% | Needs another draw, and those keys are small too |
| Merge the keys of different traces | Up to 4% | Each batch would wait for the slowest trace |
| Batch the points of a schedule that follow its gate or its creation | 3% | A schedule that misses its point must outlive the siblings' faults before it is deleted |

## What limits a round

| Limit | Seen on | What was done |
|---|---|---|
| A held reply blocks later replies, and a held request blocks everything | The reference, BullMQ | Waves: gateway points, replies, requests. A request that follows another exchange still needs a round without replies |
| A heartbeat comes when it is due, and one message is the point of both its request and its reply | The same | The waves begin just before the next heartbeat. Its request and its reply need two rounds |
| A held ack blocks the host's other effects | The reference, whose client has one batch of effects in flight | Acks are ordered too. An ack that keeps a majority back is sent, and the others then come as one batch |
| Each parked message keeps a connection of the pool | DBOS | Exactly 4 messages parked in every round, with a pool of 5. The adapter now has DBOS's default of 10, which parks 9. With other changes, that took the mean from 4.4 to 6.6 |
| Workers, and one thread for all polls | db-scheduler | Nothing. It has 5 workers, and many of its points lack the workflow's id |
| A timer or a poll decides when the point comes | Timers, signals, schedules | Only equal points share a round. Schedules run alone |
| After a first fault, workflows reach the second point at different times and on different hosts | All | The majority gets the fault. With the rule for acks, that took pairs from 2.6 to 2.9 a round, and the sum of rounds and attempts alone from 434 to 398. Resolving deadlocks between two faults for the majority too gave 396, and no fewer processor seconds |

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How do all workflows get one owner? | Replace each that lands elsewhere: it needs a record that rebinds an experiment, and about 7 tries for the last of 16 | Hold the rivals' polls briefly, and then take the majority |
| Where does a workflow wait? | At a message, in lockstep: that wait itself blocks the connection. Always at the gate before: a commit after the first gate would then start at the submission | At the last submission, gate or ack, which a dry run finds |
| How many fit? | `host.executors` counts dispatches: BullMQ declares 2 and has 32 workers | A probe, less one worker, so that an owner can still run a step twice |
| When is a fault healed? | When the last release is due. One experiment that times out would turn a pause of 2 s into 10 s for all, and a pause that should end at once would excuse a takeover | The same, but an experiment whose own release is clearly earlier or later has not landed |
| Which releases share a key? | All that await an event: a workflow that waits at its second point keeps a sibling's first fault from its release | Only those of the last fault |

Everything that follows from the timing is decided by missing: an experiment that is not parked in time costs one workflow, and joins the next round. So no rule has to know the engine.

## Wrong guesses

- **The receiver's faults touch only one workflow.** A host may pipeline its effects, so a closed connection or a withheld ack reached every sibling, and a correct variant failed. They run alone now.
- **So does one store error.** Found by reading: it also undoes what the transaction was still to write for siblings, and its record names none of them. It runs alone.
- **Pairs gain as much as single faults.** Those after a delay landed about 1.5 in a round of 10 s, which is slower than alone, and run alone now.
- **No earlier fault may end while a workflow waits.** That dropped every second fault at the gate that releases the first. The rule now applies only to a wait of more than the settle time.
- **Every workflow can wait at its last ack.** Before a timer, that started the parking time seconds before the point, so those rounds landed nothing. The run above still had this defect.
- **A heartbeat that comes early is the point.** One such workflow started the parking time, and 17 of 19 missed.

## How a sibling can still hide a defect

The scenarios and the seeded experiments that run alone are the guard against these.

- The first fault of a round usually hits host 0, which also got the submission.
- After a reset or a crash of the services, siblings can use up the stale connections of a pool.
- A sibling's write can flush a store's buffer before the services crash. The losses of power repeat those crashes alone, but only in the workflow of two steps.
- A sibling's claim can renew a lease that covers the host.
- A point at a heartbeat is a later heartbeat than the first.
