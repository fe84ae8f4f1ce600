# The agent's file descriptors

**Problem.** A full-size run stopped at 108 to 114 of 256 cells, because the agent had 14,433 descriptors and adds no cell above 70% of its limit of 20,000 ([where the time goes](where-the-time-goes.md)).
The aim was 200 hosts and 256 cells of the reference engine within 14,000. **It was missed.**

## What a cell costs

The agent's `/proc/PID/fd` was matched with the socket table of each namespace. A cell of the reference engine, with three hosts and a store, had about 70 descriptors, and an idle host of the main deployment about 25.

| Use | For a cell, about |
|---|---|
| Spare sockets | 20 |
| Listeners: the proxy's in each namespace, the gateway's and two links for each host, and the canaries' | 14 |
| Both sides of six connections to the store | 12 |
| Pipes, two for each process | 8 |
| Connections from the hosts to the gateway, and from the agent to the hosts | 11 |
| Log files | 4 |
| Connections to the witness | 3 |

**Wrong guess:** that spare sockets were most of it. They are under a third. The namespaces' handles are the broker's, and cost the agent nothing.

## Options

Each run had 16 hosts, 40,000 effects, `--cells 12` and a quiet floor of 90 s, and was stopped after about 105 s. It had four cores of a machine with a load average of 40 to 70. Descriptors are the mean of the last four samples,
with 69 or 70 namespaces. A wait is a request for a socket on an event loop that found no spare one. The order was before, top-up, release, before, release.

| Option | Descriptors | Spare sockets | Pipes | Waits | Longest wait |
|---|---|---|---|---|---|
| Before | 1,490 and 1,524 | 354 and 411 | 151 | 18 and 25 | 71 and 60 ms |
| Top up to the batch size, and keep 2 when idle | 1,260 | 212 | 78 | 35 | 106 ms |
| **Refill as before, and keep 2 to 4 after 5 to 10 s without a request** | 1,335 and 1,346 | 291 and 278 | 79 | 25 and 24 | 54 and 113 ms |

The last two rows also close the pipe that the JDK keeps for a redirected standard error. That saves 72 by itself, and the release 98. Topping up saves more, but event loops waited more often, and such a wait can become a stall.
Waits of tens of milliseconds occur with and without the change. The suspect is the broker's one thread, which also creates mount namespaces.

A cell now costs about 61 and a host about 21. By extrapolation, 14,000 descriptors hold 157 cells beside 200 hosts, or 226 once the main task has ended, in place of 126 and 197. No full-size run has confirmed that.

Not built:

| Option | For a cell | Why not |
|---|---|---|
| Redirect the links at 127.0.0.1 to the proxy's listener | 6 | It adds a rule and a socket lookup to each packet of the load, whose cost was not measured |
| Open a log only for each write | 4 | An agent without descriptors would lose the logs that explain it |
| Leave spare sockets in the broker, and copy one on demand | 15 | A socket's close would have no effect until the broker had closed its copy |
| Admit cells up to 85% of the limit | 49 more cells | Cells with growing pools could then exhaust the descriptors before `ConnectionBudget` ends their run |

## Spare sockets while descriptors are scarce

A full-size run of DBOS later stood at 115 cells with a third of the processors idle ([the cells' time](cell-time.md)). In a run of db-scheduler, 23 of a cell's 70 descriptors were spare sockets, since each restart of a host grows a batch.
Above 60% of the limit, each check now returns a namespace to the smallest batch and one spare socket. Below that nothing changes, so small runs and the load wait for the broker no more often than before.

Half of the reference engine's `thorough` ran with `ulimit -n 4500` on 10 shared cores, once for each row. Builds ran beside each, and a small run of DBOS beside the first, so only the numbers of cells compare well. All passed without a stall of the lab.

| Option | Cells in the middle of the run | Harness time |
|---|---|---|
| Before | 48 to 56 | 217 s |
| Halve the batch at each check | About 56 to 61 | 201 s |
| **Return to the smallest batch** | 61 to 67 | 188 s |

With the chosen option, usage peaked at 88% in samples of the run's last minute, as the hosts' pools grew. New jobs stop at 90%. The event loops' waits were not counted, and no full-size run has measured the change.
