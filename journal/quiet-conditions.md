# Keeping hosts from starving

## Problem

Once noise is only doubt, a correct engine whose lease expires under noise is blocked, and a duplicate under noise does not fail.
The harness made most of that noise itself. It kept 16 workflows a host in flight on any machine, ran the first workflow of all 200
hosts at once, and restarted dozens of hosts at once.

All runs here are of `reference:effectively-once` or its `rare-rerun` twin at full size, with a quiet floor of 5 s and without
experiments. "8 cores" is one virtual machine. "Lab" is four 8-core agents on a tunnelled network, whose three witness machines also served two
other labs. The machines' speeds differ by up to a factor of 2, so the rows compare only roughly. `benchmarks/noise/summarize.py` prints the figures.
Power is the percentage of synthetic duplicates that fail: concurrent, after a takeover, and after completion.

## The load

| Machine | Delay that 95% of requests stay below | Runs | Recorded waits | Power | Effects/s | Load, s |
|---|---|---|---|---|---|---|
| 8 cores | No pacing | 2 | 52,000 | 77–79, 35–42, 21–27 | 14,900–15,300 | 130–134 |
| | 100 ms, the recording threshold | 4 | 1,800–6,900 | 99, 96–97, 93–95 | 9,200–11,100 | 179–218 |
| | **50 ms** | 5 | 600–1,000 | 99.8, 99.6, 99.5 or more | 3,900–6,600 | 303–514 |
| Lab | 100 ms | 4 | 3,200–10,700 | 99, 84–93, 70–88 | 25,500–29,000 | 69–78 |
| | **50 ms** | 2 | 170–640 | 99, 98, 97–98 | 20,200–24,700 | 81–99 |
| | 33 ms | 1 | 300 | 99, 98, 98 | 14,500 | 138 |
| | 20 ms | 1 | 240 | 99.8, 99, 99 | 10,700 | 187 |

The first guess was the recording threshold. But if 5% of requests reach it, nearly every host has a recorded wait in every
second or two. Half of it is the loosest target tried that gives 95% on the lab, where it costs about 15 s. On 8 cores it costs about
170 s for five points of power: there the run queue, not the load, sets the tail, and the rate is that of a limit near its minimum. A second
target for small machines would be one more threshold, so there is none. Pacing was not measured on one idle 32-core machine.

`quick` on 2 busy cores spends 18 and 20 s in its load, against 10 and 16 s unpaced. Its power after completion is 92 to 95%, against 55 to 58%.

The signal is the latency of the harness's own start and status requests. Alternatives, not built:

- The proxy's waits miss a connection pool, and need long polls told apart first.
- Health checks miss the store.
- The latency of steps is a poll interval for most queues, whatever the load.

Only the excess over the fastest request of a kind and size counts, or an engine that is slow by design would stay at the minimum.
The limit is on workflows in flight and not on the start rate, because a rate lets queues grow during a stall. The size classes were added after
the runs of this page.

## Controls and restarts

With only the load paced, the correct engine was `runner_blocked` in one of two runs on 8 cores, and a run of the twin had two such
repeats as well. None was in the load. 200 cold JVMs stalled the agent for 4.6 s in the controls, and the scenarios' first restarts for over 1 s.
`BurstLimiter` gives each kind of burst half of the cores.

| 8 cores | Controls, s | Scenarios, s | Runs with undetermined repeats outside the load |
|---|---|---|---|
| All at once | 15–18 | 18–22 | 4 of 6 |
| Limited | 17–25 | 16–24 | 0 of 5 |

## Unambiguous holds

| Hold | Before | Now |
|---|---|---|
| Fault under load | A half, one, or one and a half leases | An eighth of the smaller timeout, or twice the larger |
| The stale owner's successor waits for its ack | Half of `ackTimeout`, plus a health check | A quarter |
| A staged pause or partition that ends at completion | Often just below or above `takeoverTimeout` | At least the settle time beyond it |
| The recorded end of a pause or partition | After the next health check | When it is reverted |

The last row was a hole that no case showed: a slow health endpoint lengthened a fact. The stale owner's pause stays ambiguous,
because extending it would hold its successor's ack. The scenarios of `quick` took 14.0, 14.1 and 14.7 s, against 13.6, 13.8 and 14.0 s for
version 0.2.0, on a busy machine. Its load took 4.8 to 6.7 s, against 5.4 to 5.8 s.

Long load faults first lasted 1.5 times the timeout, as in every run of this page. A partition of replies then let one renewal of a host's lease through,
and that lease expired 0.3 s after the healing, which blocked a correct engine. With twice the timeout, and a change to the judge, it passed 16 of 16 seeds.

## Results on fresh seeds

| Machine | Correct engine | One rerun | Least power | Harness time, s |
|---|---|---|---|---|
| Lab | 10 of 10 pass | 10 of 10 fail | 99.1, 97.8, 97.7 | 108–254 |
| Lab, each agent paused 15 times for 1 s | 1 of 1 passes | 4 fail, 1 `runner_blocked` | 96.4, 95.0, 94.9 | 137–199 |
| 8 cores | 5 of 5 pass | 5 of 5 fail | 99.8, 99.6, 99.5 | 357–615 |
| 8 cores, with experiments | 1 of 1 passes | | 100, 99.8, 99.8 | 1,341 |
