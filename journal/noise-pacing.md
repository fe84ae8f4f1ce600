# Pacing the load on recorded noise

## Problem

At full size, only 14% of db-scheduler's concurrent synthetic duplicates would have failed. The pacer saw start and status requests, which are plain inserts and reads.
They stay fast while `SELECT ... FOR UPDATE SKIP LOCKED` and the updates behind it contend, so the limit rose until the store was saturated.

From the runs below, in windows of 2 s:

| Workflows in flight | Effects/s | Recorded waits a second |
|---|---|---|
| 100 | 3,000 to 5,400 | 0 |
| 200 to 400 | 4,400 to 5,800 | 0 |
| 500 to 600 | 3,300 to 4,600 | 0 to 20 |
| Over 1,000 | 1,900 to 3,400 | 250 to 680 |

So the saturation also cost throughput. The schema was the first suspect. At 32 hosts the poll used its index, in the custom and the generic plan, and the schema is unchanged.
The search for dead executions scans the whole table in its generic plan. Neither was examined at 200 hosts.

## Options

| Option | Result |
|---|---|
| Decrease on any noise record | Not built. With a decrease of 30% and increases of 10%, every fifth interval is congested |
| Repay all noise above a budget | Not built. One stall of the machine would stop growth for a minute, and a few would drive the load to its minimum |
| Delay acks, which acts at once | Not built. It changes what the engine is tested with |
| Follow the peak of the throughput | Not built. The table suggests a gain of up to a quarter for this engine |
| Chosen: keep the mean share of steps with noise below 3%, counting at most 25% for an interval | Below |

The limit also grew by half in each interval, while only completions can lower the number in flight. It now grows no faster than they occur. The two changes were measured only together.

## Result

`benchmarks/noise/short-load.yaml`, seed 7, 32 cores, alternating, with the judge of 0.4.0. Power is the percentage that would fail: concurrent, after a takeover, and after completion.

| Pacer | Effects/s | Power |
|---|---|---|
| Old | 3,135; 3,161; 3,269 | 60, 43, 34; 51, 42, 36; 43, 35, 31 |
| New | 3,764; 3,657; 3,489 | 99.6, 98.5, 96.7; 99.8, 98.6, 96.0; 99.1, 97.7, 94.9 |

One run misses 95%. The cost for other engines was not measured. [The loads of real engines](engine-loads.md) has the full size, and the later target of 1%.

## Open: bursts that no load causes

All six runs had about four bursts of waits on most hosts at once, at growing intervals in the first minute, even at the minimum load. The pauses of `BypassMonitor` have that pattern.
At 32 hosts they began only when `psql` connected to the store. What starts them at 200 hosts is unknown. One guess is a readiness check that the first read of `/proc/net/tcp` skipped.
In the run with 32 hosts, 16 such pauses of about 250 ms left 7% of the duplicates after completion undetermined. Their total is limited to 10 s, so a longer load should lose a smaller share.
