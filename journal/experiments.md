# Enumerating faults from traces

## Problem

The scenarios attack step 0 through an adapter's dispatch code, so an engine's own polling and recovery loops were barely tested. Four
engines that were modelled on public bug reports passed, or failed only by chance. db-scheduler's default polling passed with a hazard that
the docs described.

The runs below are of `thorough`, some restricted to part of its experiments, on machines with 8 cores. Each ran once unless a count is given.

## Where second faults come from

| Option | Drawback |
|---|---|
| Pair each single fault with the new points of its own run | One run's points vary with heartbeats and lost claims. With hundreds of single faults, no two runs would have the same pairs. Not built |
| Random pairs of fault-free points | They cannot name a request that only a recovery sends |
| Trace three faults as a fault-free workflow is traced (chosen, with a random sample beside it) | A recovery that only some other fault starts has no points |

Every recovery ends in an attempt, so each crash is also paired with a 503 there, without a trace. The table gives the pairs that proved a
violation, the pairs that ran, and violations for each minute of cell time. Each engine has one defect that needs two faults.

| Engine | After a traced fault | A crash, then a 503 | Random |
|---|---|---|---|
| Recovery that writes without a condition | 17 of 151, 1.3 | 0 of 36, 0 | 3 of 326, 0.09 |
| `uncommitted-retry-id` | 8 of 118, 0.75 | 0 of 32, 0 | 0 of 270, 0 |
| `refused-resend-rerun` | 2 of 118, 0.19 | 4 of 32, 2.4 | 0 of 270, 0 |
| `refused-resend-dropped` | 0 of 118, 0 | 8 of 32, 5.0 | 1 of 270, 0.04 |
| Defects found, and minutes of cell time | 3 in 45 | 2 in 8 | 2 in 110 |

The rule for the 503 was added once the last three defects had been described, so its column is not an unbiased estimate.

## The same experiments in every run

The experiments follow from the traces, so runs were compared by their points. All but the first ran three at a time on one machine.

| Engine | Points: 2 steps, all five traces | Runs with equal traces |
|---|---|---|
| Reference, first version | 22, 61 | 9 of 10 |
| Reference | 22, 61 | 10 of 10 |
| db-scheduler | 42, 120 | 10 of 10 |
| db-scheduler, default polling | 36, 106 | 10 of 10 |
| Quartz | 110, 350 | 7 of 7 |

In the odd run, a heartbeat fell between a 503 and its retry, 100 ms later, in all three traced workflows. Intersecting runs only makes such an
event rarer. Where a retry passes no gate, shapes that also preceded the fault are now ignored.

Whole sets were later compared too, by enumerating the stored traces of two runs of each engine with one enumerator and seed. The sets were
equal for db-scheduler (2,298 experiments, without capabilities), Quartz (6,762), BullMQ (1,598) and pg-boss (1,176). The earlier run of each
pair has no `backgroundPoints`, so whether an experiment at such a point is required was not compared.

## A lockstep race can hide an unguarded takeover

The first race of polls released all requests in rounds. On an engine whose recovery writes without a condition, both rescuers took the
workflow in one round. The second write then fenced the first before it had read its progress, and none of four races showed a violation. The staggered
form lets one host reach its gate before the others write. Winners also wait at their gates until the rounds end, because a round that delays a
completion write makes a repeat undetermined.

## What the first runs found

| Finding | Cause |
|---|---|
| db-scheduler's lock-and-fetch failed 9 of 351 experiments | Real. The adapter let a host pick two executions for each thread. One that waits gets no heartbeat, is revived, and still runs: two steps ran three times each. This had been [seen under load](scheduler-adapters.md), and answered with a smaller batch |
| A variant that was meant to be correct was blocked | Real. After its last retry it kept the delivery on disk, and a restart sent it 20 s later |
| DBOS never completed a workflow whose retries had run out | The contract had no way to report that |
| The judge excused default polling's duplicate, and both winners of a race of polls | It counted a hold that had begun before the step was claimable, or ended before the claim |
| A correct engine with a line-based protocol missed one point in 85 of 92 attempts | The proxy's read buffer shrank after many small polls, and split a request, whose shape then differed. The padding of the id and a race at the gate were both wrong guesses. It then missed 0 of 19 |

## Engines that the design had not seen

Of eight defects that were written separately, four failed at first, two were blocked and two passed. Three of those needed a change here, and
each then failed in one run of part of the experiments. They are therefore no longer a blind test.

| Defect | First result | Change |
|---|---|---|
| A host keeps a cached step index when it is displaced | `pass` | The workflow returns to its displaced owner. Existing actions sufficed |
| The id of an archived workflow can start again, 23 s after completion | `pass` | A cell submits ever older workflows again |
| A heartbeat renews only ten leases | `blocked` | Occupied workers were released at once if they did not run out. They are now held for `recoveryDeadline` |

## Costs

- A 10 ms tick for each cell took 40% of an agent's processor time. The interpreter now wakes on events, and otherwise every 50 ms.
- Every variation at every point gave about 2,800 experiments for db-scheduler, by extrapolation from a sample of one in eight. The 3-step
  workflow now tests only its middle step, and variations leave out process faults at requests, which gives about 2,000.
- At first every experiment waited out a lease after its fault. Only those with a live owner at a gate need that, since the cell runs
  on until the quiet window ends.
- The longest experiments wait for a successor that never comes, until `recoveryDeadline`. A shorter timeout would miss an engine whose takeover
  is slow but within its declaration, so it was not tried.
