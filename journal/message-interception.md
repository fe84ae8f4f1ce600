# Intercepting messages

## Problem

Experiments hold or drop one message, and name it by a shape that must recur in every run. The proxy forwarded reads, and its framers only
counted waits. Seven kinds of traffic without a reply counted as waits, which put true duplicates in doubt.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where boundaries are found | A second set of decoders; the existing framers | The framers, so that a wait and a message cannot disagree. They get a splitter only in a cell, and copy no payload without one. The tests run both modes side by side |
| An incomplete message | Buffer it whole; forward it and hold only its end | Buffering deadlocks `Expect: 100-continue`. Forwarding lets PostgreSQL execute a statement whose Sync is held. So it is buffered for 20 ms, and then forwarded |
| Holding an HTTP/2 stream | The whole connection; only DATA frames; encode the headers again | The first blocks heartbeats that a slow server would not. The second lets trailers overtake their message. Holding trailers reorders HPACK's table, hence the third |
| The reference store's binary protocol | Infer lengths, ids and operation codes; put it in RESP arrays | Unframed, its operations had no word to tell them apart. Any inference that fitted it would have been a rule for one engine |
| WebSockets and open HTTP/2 streams | Every message waits; none does; one waits if the server sent something after the previous one | The last, as an unframed wait. A one-way stream has no waits, and a slow RPC still causes doubt. One-way messages between pushes cause doubt too |
| MongoDB's `hello` and MySQL's prepared statements | Leave them unframed; frame both protocols | Framed. An Execute has no text, and `hello` is a long poll on every connection to a server |

The cost without interception, in ns for a request and its reply (`FramingBenchmark`, the last two of four repetitions, one run each on a busy machine). The
new figures include a larger monitor. Buffer allocation and system calls are not included.

| Version | Unknown | PostgreSQL | RESP | HTTP/1.1 |
|---|---|---|---|---|
| 0.2.0 | 130, 95 | 394, 256 | 385, 229 | 1,912, 1,541 |
| With interception, unused | 141, 122 | 335, 372 | 360, 335 | 1,712, 1,872 |

## Recorded traffic

Eleven connections of nine drivers were recorded through a TCP relay. The recording program noted when it was idle and when it waited for a call,
which is the oracle for waits. The expected messages are the framers' own output, read and accepted by a model, so they guard only against change. That reading found
one defect: after a simple-query `COPY`, the framer expected a Sync and reported no reply.

## File descriptors

Two runs of 60 Python hosts had used up 20,000. The first guess was a leak in half-closed tunnels. With 0.2.0, 32 hosts and two agents, the counts instead
followed the hosts' own:

| Time | Hosts on each agent | Agent without the store | Agent with the store |
|---|---|---|---|
| Idle | 96, 99 | 362 | 365 |
| 10 s into the load | 911, 880 | 1,720 | 2,944 |
| 145 s into the load | 1,130, 1,119 | 2,140 | 3,801 |

That engine opens a connection for each request, and its overloaded store kept about 65 open for each host. Each takes two descriptors on its host's agent, and
two more on the store's if it is tunnelled. This projects to about 13,000 for the two runs, and the count was still rising.

`benchmarks/lab/count-descriptors` later reproduced it, with both runs on one agent and 4 cores:

| Version, workflows in flight for each host | Agent, peak | Hosts | Threads of hosts | Result |
|---|---|---|---|---|
| 0.2.0, before the load | 1,300 | 730 | 480 | |
| 0.2.0, 16 | 14,618 | 8,346 | 6,468 | Still running. In another trial both runs ended with "the disk refused a write" |
| 0.2.0, 32 | 19,985 | 13,073 | 8,856 | Exhausted 12 s into the load. The agent then fell to 133, so nothing leaked |
| 0.3.0, 32 | 2,589 | 875 | 512 | Both still in the load after 170 s |

The descriptors are proxied connections, two for each host thread that waits for the store. There were more than twice as many threads as workflows. By the
engine's code, a store that is slower than the lease lets leases expire, and each host then starts 16 more threads at each poll. The paced load of 0.3.0
never gets there, so the budget below has acted only in its tests.

| Option | Drawback |
|---|---|
| A fixed limit for each host | Stops a run although the machine has room |
| Stop accepting at the limit | Delays lease renewals, and deadlocks pools whose connections never close |
| One budget for the process, which evicts the run with the most connections for each host (chosen) | That run's result depends on its neighbours, but it is `runner_blocked` and never a verdict on the engine |

## Tunnels

A longer timeout for one attempt would inherit TCP's backoff, and could open long after the outage. Attempts of 10 s are retried instead. The other agent may accept an attempt
that has been abandoned, so it no longer reports a tunnel as broken before the first frame.

## Twelve invented defects

The defects of [the second trial](scenario-spares.md#a-second-trial-with-invented-defects) that could pass were known only by kind, so a model wrote twelve
variants of those kinds. It knew the design of the experiments, and the enumeration was extended for the three that need a refusal and a crash. They are
therefore regression tests, and no estimate of the share of unseen defects that is found. Two of them showed gaps under `thorough`, on seed 1:

| Variant | First result | Cause | Change |
|---|---|---|---|
| `unseparated-logical-id` | `pass` | The collision was on record. The judge indexed colliding ids only for the main deployment | They are indexed for every cell too |
| `expired-outbox` | `fail`, by two sampled pairs of about 1,580 experiments | An owner that survives an outage reads nothing back, so no single fault shows lost data | Four required experiments crash the owner together with the services |

Padding ids to different lengths cannot make two ids without a separator collide. The fault-free workflow after a long one now has that one's id with `1` appended.
