# One component places work

## Problem

On a lab of 24 agents, a run was "running" for 552 s with no room, and `status` showed agents at 100 of 64 hosts. The admission (`MainPool`) and the scheduler (`MainPlacer`) each placed the same run, with different rules:
only the scheduler spread hosts and reserved an agent for services, and only the admission knew partial reserves and estimates. The admission's result was stored, and counted until the run had finished.

## Options

| Option | Assessment |
|---|---|
| The scheduler obeys the stored allocation | A lost agent, a backoff or a takeover makes it stale, so the scheduler needs its own rule anyway |
| Queued runs enter the task loop | A run's items need its plan, and a queue can have 4,000 runs |
| The loop reserves agents at the admission | A second kind of lease, which must expire and survive a takeover |
| **The admission calls the scheduler's rule on the scheduler's last snapshot** (chosen) | Nothing is stored. The forecast calls the same function on hypothetical snapshots |

Loading a plan takes seconds, so an admitted run reaches the loop late, and runs overtake each other. The lab therefore tells the loop the order of its admitted runs. Each pass places the missing ones
tentatively, and forgets the result. It also tells the length of the queue, so that no run spreads over agents that a queued one needs.

The simulation found two mistakes. A lost main task is queued again only once it is judged; a queued run took its room meanwhile, and then waited 710 s as "running". The lost run now keeps its turn.
And a run hung for ever if the sixth loss of its main task was stored, but a takeover lost the abort that belongs to it: its cells still awaited the main work (seed 127). That one was older than this change.

Cells outlast their main task, so main tasks alone would not bound the runs that share them. The sum of `maxRuns` still does, but counts only runs that have work left.

The placer now respects a partial reserve, which only the admission had done. `MainLayoutTest` had agents of 50 hosts for shares of 48, a layout that the admission would have refused. Its agents now have 56.

## An agent for the services

At first a run got one only within its share of the idle agents, so a queue meant that no run did. On a lab of 9 agents, DBOS's load then made 1,800 effects a second instead of 4,050, and took 1,100 s instead of 500:
its first agent had PostgreSQL, 50 hosts and all the traffic. Five agents for 500 s cost less than four for 1,100, and the slowest load ends the day. So the services now take any agent without working hosts, whoever waits.
An engine whose store is not the bound gains nothing from that. The simulation models only that case, and there it cost 137 s of 1,136 on 12 agents.

## Hosts in their quiet window

`maxHosts` defaults to 8 for each core, which is a bound on processors. A certification's hosts then hold it for 300 s in which they only poll. With the default, they now give way to the next run's hosts as far as
the agent reports 256 MiB of available memory, and descriptors, for each new one. A fixed overcommitment was rejected: cells may have taken 80% of the memory by then. A configured `maxHosts` counts every host.

`DeadlineDayTest` with 24 agents and 14 runs, seeds 0, 1 and 2. The processor model is an assumption, and the seeds draw other delays after the change:

| | Before | One placement | And quiet hosts give way |
|---|---|---|---|
| Latest start | 1,144, 1,009, 1,102 s | 827, 1,147, 932 s | 733, 945, 686 s |
| Last verdict | 1,878, 1,961, 1,877 s | 1,806, 1,935, 1,726 s | 1,646, 1,894, 1,661 s |
| Mean time to a verdict | | 869, 946, 947 s | 988, 1,061, 993 s |
| Longest time from an admission to the first task | | 3.5 s | 3.5 s |

On 12 agents with 5 runs, the last verdict fell from 1,417 to 1,136 s. **The mean time rises by 5 to 14%,** since the next load takes agents that the earlier runs' cells would have had.

With a long queue, all loads would run first. So hosts give way only while the runs that have only cell items left could not fill the lab. With 36 runs in groups of 50 hosts on 24 agents, seed 0:

| Hosts give way | Last verdict | Mean time to a verdict | Longest time without a working cell |
|---|---|---|---|
| Never | 4,900 s | 1,801 s | 56 s |
| Always | 4,082 s | 2,166 s | 136 s |
| **Up to that backlog** (chosen) | 4,112 s | 1,961 s | 82 s |

I had expected more. The trace shows what remains: agents with hosts were half idle during a load, and while a load waited for running experiments, both of which a later change removed; and the last wave's load and window are 700 s on four agents.
Two working loads on one agent would shorten that. They were not tried, since a starved main task costs a whole load.

## Evictions

On a lab of 9 agents, 110 cells were draining although no run had run out of items, for causes that were not established. One possible cause: an eviction compared two teams on one agent only, so teams with equally many cells on different agents drained each other's.
It now also needs 1.5 times as many open cells in the whole lab. The simulation shows no clear gain: 420 against 407 tasks on 12 agents, 1,333 against 1,371 on 24, and a last verdict 1 to 2% earlier. It was not measured on a lab.
