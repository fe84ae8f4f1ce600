# A message that only a new process sends

## Problem

A `thorough` run of DBOS on 32 cores (seed 7104) stood at 2,798 of 2,800 experiments for 200 s, with no retry and an idle machine, until it was stopped. It left no log or evidence.
**The cause below gives that symptom, but is not proven to be that run's.**

## Cause

Two runs of DBOS had different required points. One had `reply BEGIN` in a transaction that names the workflow, and the other had `SYNC after BEGIN`. The JDBC driver pipelines `BEGIN` with the next statement, so the id
may precede the reply. On an older connection it sends a Sync between the two, presumably once the statement is prepared on the server, and the id then comes too late. Of one run's workflows, 19% had the Sync on a host's first three submissions, and 76% after its twentieth.

Traces run on new processes. A miss restarted only first processes, and causes no restart by itself. So a cell with old hosts repeated the experiment up to 48 times, 4.7 s each, which is 225 s. The coordinator counts none of those as a retry.

Each row is three or two replays on six shared cores. For old hosts, a temporary patch restarted them and gave each 60 workflows.

| Point, in a two-step workflow | Hosts | Misses before it landed |
|---|---|---|
| `reply BEGIN` that names the workflow | New | 0, 1 |
| `SYNC after BEGIN` | New | 3, 3 |
| `reply BEGIN` that names the workflow | Old, and restarted after misses 6, 12 and 24 | 6, 6, 20. None of the 18 attempts on the old hosts landed |

In a schedule that point was reached at once, on old hosts too. The two real traces had it only there, so a stall needs a trace that has it, or one like it, in another workflow.

## Options

| Option | Result |
|---|---|
| Restart after every miss, or after misses 2, 4, 8 and so on | Rejected. `SYNC after BEGIN` needs four attempts on one process, and some experiments have only six |
| Restart after misses 6, 12 and 24 | Measured above. A process is new for about two attempts, so it gave few chances |
| **Restart after every second miss from 6 to 24** | Chosen, and not measured again. Nothing changes for the first six attempts, and the last 24 let the processes age |
| Let only a reply's own request name the workflow | Not built. It removes this race, but would make the points of pipelined Redis transactions less exact |

A restaging that misses such a message [moves to a cell of its own](bug-queue-5-restaging-misses.md).

## Ruled out

| Suspect | How |
|---|---|
| An item that is never placed | By reading. A special kind always gets a first cell, an agent always offers a slot, and a reserved cell takes any item once it is the only one |
| A wait without a timeout | By reading the actions, rounds, shared releases, message holds, restarts and clock shifts. The longest are 60 s for retries, and 140 s for a schedule's ticks |
| Five attempts at one `SELECT status` | They were restagings. That run missed no point outside its batches |
| JDK-8373120, a virtual thread that stays blocked in `Object.wait`, which JDK 25.0.3 has | The interpreter waits in that way, but 3.9 million such waits under constant notification all ended. It is unlikely, not excluded; a thread dump would show `BLOCKED` in `runInRealTime` |

## The reruns

Before this change, DBOS passed with the same seed, and its longest experiment took 47 s. The same series had long experiments of other engines, which are open:

| Engine | Experiment | Cause |
|---|---|---|
| pg-boss | Two took 204 s. One was `occupy-workers`, with 770 gates | By reading: `stepTimeout` frees the 12 workers every 6 s, sooner than the expiry time, so they never count as occupied. `OccupyWorkers` then adds all its 384 workflows, which takes 192 s |
| db-scheduler | Two took 162 and 143 s. One was a crash at a gate after a settled step | Unknown |
