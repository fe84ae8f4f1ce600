# Finding a cell's gaps before its quiet window

## Problem

DBOS's certification took 1,086 s, of which 616 s were one survived fault: a cell missed it 56 times while the progress said that all was done, and the judge found the gap only after that cell's window.
Even without a miss, the cells repeated their erased faults in series and unseen. In a DBOS certification on c7bf4387 (seed 4711, 32 shared cores) those were 192 rounds and 1,700 of 31,900 attempt seconds; 24 rounds took 15 to 51 s each.

The agent and the judge also had two definitions of "covered". By reading, each of these cost a second window:

| Case | Agent | Judge |
|---|---|---|
| A required restaging misses | Gives up after 48 | Inconclusive |
| An optional restaging misses | Gives up after 6 | Inconclusive, although the verdict needs only two misses |
| A late stall touches the last miss of an optional experiment | It has had its attempts | Inconclusive |
| The cell is unclean, or retired, when a late stall or a restart is found | Does nothing | Inconclusive |
| A repeat comes after the rules have seen its attempt | Keeps the cached status | A premise fails, or only a sibling explains the repeat |
| A resend is late by the lab's delays | Does not check | The whole cell gives no coverage |
| A trace fails, and a stall touched one of its runs | Gives up | Inconclusive |

## Options

| Option | Result |
|---|---|
| Keep the repetitions in the cell, and report what is left before the window | Not built. It removes the second window, but not the serial tail, and the progress needs a second count |
| Restart the hosts after misses, as an ordinary job does | Rejected. It erases the cell's other faults, and two such faults would erase each other for ever |
| Reset the hosts' connections after misses | Not built. It would probably help DBOS, but not an engine whose message depends on the process |
| Plan every restaging at the start | Rejected. A fault that happens to be last on its cell needs none, and a replay would run twice |
| Take back an item in a later report | Rejected. A batch would run again whole for one job |
| **Pass each open job on as a new item, with a number** | Chosen. The queue, the progress, the storage and the takeover already handle follow-ups. The number keeps two cells from excusing each other |

The cell now calls `CellItems` after each job, and the whole judge once before its window. A restaging never replaces the first attempt's coverage, since only that attempt began on hosts without stale connections.

## Measurements

The judge on a running cell was compared with the judge on the sealed one, for all cells of two certifications on c7bf4387:

| Engine | Cells | Results that differ | Processor time for a cell, mean and most |
|---|---|---|---|
| Reference | 227 | 0 | 17 ms, 303 ms |
| DBOS | 152 | 0 | 35 ms, 570 ms |

Neither run had a disturbed cell, so only `SealedCellTest` shows that case.

Each row below is one run of `thorough` with a small load, no pairs and a quiet floor of 40 s, on 6 cores of a busy machine. Every run passed, with one quiet window.

| Engine and filter | Build | Items counted | Stage `quiet`, beyond its window | Harness time |
|---|---|---|---|---|
| db-scheduler: long workflows; resets and crashes of the services in 3 steps and in schedules | c7bf4387 | 142 | 27 s | 322 s |
| The same | With reruns | 186 | 4 s | 262 s |
| DBOS: resets and crashes of the services in child workflows | With reruns | 143 | 3 s | 129 s |
| DBOS: the same faults at every `BEGIN` | With reruns | 31 | 4 s | 111 s |
| DBOS: most single resets and crashes of the services, seed 7104 | With reruns | 457 | 5 s | 257 s |

The first run shared its cores with other runs, so only the stage `quiet` compares. No DBOS run missed a restaging three times, so only the test's engine has needed a dedicated cell. The last one had the reply to `BEGIN` that names its workflow.
`effectively-once-late-retry-1m`, whose duplicate only a surviving host sends, still fails.

## Open

- A restart at the start of a job is reported at that job's end. In the db-scheduler run above, one restaging so began 42 s after its fault was erased.
- A stall of the lab discards an attempt even if it ends long before the tested step. For a workflow of 1,000 steps that can cost minutes.
- On a full machine, the cells for reruns are limited to an eighth of the others. Further ones wait for the windows.
- A lost cell, and a disturbance within the window itself, still cost a further window.
