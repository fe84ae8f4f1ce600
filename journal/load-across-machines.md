# The load across machines

**Problem.** DBOS took 928 s on [eight agents](where-the-time-goes.md#eight-agents), and its load was the whole tail. PostgreSQL got a quarter of a machine, since it shared that with 50 hosts, their proxy and the
sandbox's monitors. Three machines with hosts idled half of the time. And each agent's share of the load was fixed, so one at a quarter of its speed would have made the load four times as long.

## The limit

From that run's profile, an effect costs the store 0.8 ms, the hosts 2.9 ms and their agents up to 1.9 ms. The store's agent must also forward each message, at a guessed 0.3 ms an effect.
So a store on 8 cores of its own allows about 6,000 effects a second at 80% use, or 330 s. That rate needs about 29 cores for hosts and their agents: four machines.
That left out what the idle hosts' polling and the virtual network cost the store's machine. [The measured bound](lab-speed.md#the-bound) is lower.

## Placement

| Question | Options | Chosen |
|---|---|---|
| How do the services leave group 0? | Another partition of the plan; a flag in the task | The flag, `hasServiceAgent`. The plan and its digest stay a function of the seed, and the bundle's index tells the judge which agent had each group |
| Does each member get a machine? | Yes; all share one | One. The holds between members are local to a proxy |
| How many machines get hosts? | The fewest; all; half of the run's share | Half, as the fewest machines with that many groups each. A machine with a load starts no cell, so it is wasted while the store is the bound. Eight agents give one for the services, four for hosts and three for cells |
| When do the services get one? | Always; if one is left for cells | The latter, and only for a run with over 100,000 steps in a lab. Two large machines would otherwise give one to a store |
| May cells start there before the load? | Yes, as before; no | No. The load would wait for their items, of up to 70 s, and they would then poll through all of it |

A later run that fits only with the services' machine waits until that load has ended. Runs that are active together divide the free machines first.

A fault of the services is still anchored at a workflow of group 0, whose agent now signals the anchor. Three things had relied on that being the same agent:

- The choice of a member needs to know who serves the host, which only the host's proxy sees. The signal carries it.
- The oldest workflows were submitted again after the crash of the services, but only on agent 0. With no hosts there, that check would have vanished. Now every member waits for the crash.
- Only agent 0 knew that a fault was active, and so suspended its timeouts. Now all ask.

The gauges of the sandbox read two files for each process four times a second. Each now sleeps 20 times its own processor time, up to four intervals. The gain was not measured apart.

## Moving workflows

| Option | Result |
|---|---|
| The coordinator moves ranges in its orders | Rejected. Each move would have to be stored before it is sent, and the load would depend on the registry |
| Each member offers its unstarted workflows to its peers | Rejected. A slow or paused agent is the one that cannot answer |
| One queue, whose next workflow goes to whoever asks | Rejected. Three quarters of the workflows would leave their planned host in a healthy lab |
| One queue on the first member, which prefers a member's own workflows | Chosen (`LoadQueue`) |

The queue needs no storage and no coordinator: a task ends with any of its members, and the next attempt has new processes and a new store. So the only hazard is a lost reply, and a request carries its index.
Workflows with a race or a fault stay with their group, which keeps P4. They are about 1% of the load. A lag of 2% keeps all members near the same position, so faults land at their planned share of the load.

Races, controls and the start of hosts do not move, and neither does a workflow that has started.

The simulation runs the real queue under its faults, and also drops a tenth of the replies. In 200 seeds it moved 3,973 workflows, and 127 tasks had a service agent. Two mutations show that its check can fail.
`LabLoadTest` pauses an agent with hosts and kills the coordinator during such a load, with the nodes as processes.

## Measured with processes

`benchmarks/lab/slow_agent.py` ran the reference engine with 16 hosts and 100,001 steps, once at each speed. Four agents with hosts had a core each, and the services, the witnesses and the cells shared three. Both runs passed.

| The fourth agent's speed | Start of hosts | Controls | Races | Load | Harness time |
|---|---|---|---|---|---|
| 1 | 3.0 s | 2.2 s | 2.0 s | 50.2 s | 85.9 s |
| A quarter | 24.7 s | 24.1 s | 13.5 s | 57.3 s | 127.4 s |

The load took 1.14 times as long. That is optimistic, since the shared cores bounded it and the hosts' cores were half idle; if the hosts are the bound, three and a quarter agents need 1.23 times as long.

**The whole run took 1.48 times as long, which misses the target of 1.3.** The stages that cannot move took nine times as long, not four, for a reason that was not found. They were 8% of this run.
In a certification of DBOS they are about 107 s of 700, but largely waits, so only a run on eight machines can decide the target. Moving a group's hosts before they start would be the next step.

With a relay that added 4 ms before the services, the same load made up to 2,950 effects a second, and 90% of it took 48 s. So a round trip does not hold the pacing at its minimum, which counts only the excess over the fastest request.

A smaller load of `replicated` had its two members on the services' agent. The crash and the partition of the standby, the failover and the last crash of the services landed there, and the pause of the standby was skipped as
`target-unavailable`. The run ended `runner_blocked` for four repeats during noise of the lab, whose one-core agents had stalled in the first 16 s. So no replicated engine has passed in this layout yet.
