# Cells starved their agent

## Problem

In the third blind trial, a correct engine got `runner_blocked` on 5 otherwise idle cores. With 40 cells, the agent stalled for 0.5 to 1 s about 70 times.
Each stall discards every attempt in progress: 405 were discarded, and five experiments used up their six attempts.

**Wrong guess:** full collections of the serial collector, which a `thorough` run used. But the stalls came in bursts, and hit different event loops at different times.

The kernel had autogroups on, so it divided the processors between sessions. Each host and store has a session of its own, and all threads of the agent share one.
So the agent, which did a quarter of the work, had the weight of one of 160 processes. The slowdown probe was a thread of the agent, and so reported that dilution and not what a host sees.

## Options

| Option | Assessment |
|---|---|
| A higher nice value for the engine's processes | It has no effect between sessions. Without autogroups it would let any other program on the machine starve the hosts |
| A lower weight for each of the engine's sessions | The same objection. Without root, the kernel also allows only ten such changes a second |
| Hosts in the agent's session | The session identifies a host's orphans. It [gained nothing](run-speed.md) in the load |
| **A higher weight for the agent's session** | Chosen. Hosts keep their weight against each other and against other programs. It needs `CAP_SYS_NICE` |
| **Fewer jobs after a stall** | Chosen too, since it needs no privilege and also covers a slow disk or witness |
| A last attempt with no other cell working | Not built. The coordinator would have to drain a machine |

The kernel splits a session's weight between the processors, so the agent takes that of two hosts for each core. A witness node and the namespace broker take that of four.
A process raises only a session that it leads, since a terminal's would keep the weight. The probe is now a process with its own session.

After a stall, the agent admits three quarters of the cells that were working, at most once in 3 s. The limit then grows by one cell for each core in 10 s.
A run with all experiments also gets the JVM options of a full-size run, however small its load is. Neither of these two changes was measured by itself.

## Result

A sample of the reference engine ran on 4 cores, beside 16 busy sessions for 25 s. Each column is one run, which was stopped after 75 s. Every cell records each stall of the agent.

| Records | Before | After |
|---|---|---|
| `AgentStalled` | 724 | 0 |
| `WitnessStalled` and `DiskStalled` | 71 | 0 |
| `HostStalled` | 304 | 9 |
| Upper quartile of the measured slowdown, where 5 is correct | 13.5 | 4.8 |

A blind engine with six members a cell still had one stall of 3 s on 5 cores. Ten idle cells got crashes of their services within 2 s, each on one low sample of the load, although the slowdown had been 3 for 20 s.
The agent now admits no job above its minimum while the mean slowdown is 2.5 or more. That has a unit test, and was not measured. The gateways' event loops did not stall then, so blocked carrier threads or waits for the broker are further suspects.

The trial's run was not repeated. Without autogroups, each thread of the agent already weighs as much as one of a host; that case was not measured.

## Two cores

In a fresh clone on 2 cores, a lab's `quick` run of `per-executor-id` finished 16 of 56 scenarios in 5 minutes, with 41 retries and an agent stall of 0.6 to 0.9 s about every 4 s.
The minimum of six cells for scenarios overrode the limit after a stall. That minimum now falls with the limit, down to one cell for each core, so machines with six cores or more are unaffected.
