# A certification on eight agents

**Question.** With the services on a machine of their own, does DBOS certify on eight 8-core agents within 600 s, and within 1.3 times that with one of the hosts' agents
at a quarter of its speed? One machine cannot show the cost of the tunnels, of a round trip of 3 ms, or of the placement. The [earlier run](where-the-time-goes.md#eight-agents) took 928 s.

## The bound

A run on 2d17e17b was cancelled after 310 s, because the hypervisor took 22% of the services' machine and up to half of three others. Its load began at 107 s and made 1,650 effects a second.
The races have almost no effects, so they show what the idle hosts' polling costs that machine. The figures come from this one run, and the lost time may have inflated them.

| On the services' machine | Cores in the races | Cores in the load | For each effect |
|---|---|---|---|
| PostgreSQL | 0.93 | 2.35 | 0.86 ms |
| The agent | 0.97 | 1.18 | 0.13 ms |
| The daemons of the virtual machine and its network | Not sampled | 1.2, in one sample | Assumed to be 0 |

So 3.1 cores are fixed, and an effect costs 1 ms. The pacing leaves about a fifth of the processors idle.

| Usable cores | Effects a second | The load | With the 107 s before it |
|---|---|---|---|
| All 8 | 4,900 | 410 s | 515 s |
| 80% of 8 | 3,300 | 605 s | 710 s |
| 80% of the 6.2 that the hypervisor left | 1,900 | 1,050 s | 1,160 s |

The last row is near what was measured, so that machine bounded the run, and the idle hosts were a consequence. PostgreSQL alone needs 1,720 processor seconds and its polling, or 245 s on 8 cores that do nothing else.
So 400 s needs a larger machine for the services, which the scheduler prefers if its `maxHosts` is the highest. 600 s needs the fixed cost to fall by 0.8 cores. [Sharing packets](tunnel-multiplexing.md#packets-at-a-moderate-rate) aims at that.

## A whole run

On cd5a53d7, with batches and shared packets, DBOS passed with seed 2 and a quiet floor of 10 s in a harness time of **1,094 s**. Its detection power was 100%, 99.9% and 99.0%.
The agent that had lost the least time in a short trial got the services. That did not last: during the load, the hypervisor took 33% of it, and 6 to 31% of the four machines with hosts.

The load took 976 s at 2,045 effects a second, which is near the table's last row. The experiments ended before it. PostgreSQL used 1,988 processor seconds, and the agent beside it 1,006.
So the run shows that the shared queue gives a true verdict on uneven machines. It does not show whether 600 s can be met on quiet ones, and it is slower than the earlier run, whose agents lost 5%.
The comparison with a slowed agent was not run, since the machines' own variation would have hidden it.
