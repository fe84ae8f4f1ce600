# Tunnel handshakes

## Problem

In the [audit](audit.md) of 6b939ee, two runs ended `runner_blocked` under faults that must change nothing. They had one cause.

- One run spanned two agents. During its load, 447 tunnels exceeded their 10 s timeout within 32 s. The other agent accepted
  them after the initiator had closed them, and recorded broken tunnels.
- The second run was on that other agent alone. Both runs recorded the same stalls there, of 3.9, 7.2, 6.8 and 5.1 s, while the
  gateways kept acknowledging canaries. So one event loop was behind, and not the process.

Each engine connection to another agent is one TLS connection with a mutual handshake. One event loop of the receiving agent
does all handshakes and carries all open tunnels. Once it is behind, a host's pooled connections stay busy, so the host opens more,
and retries those that time out. Calls to hosts shared that loop's group, so every run on the agent recorded the stall.

## Changes

**BoringSSL replaces the JDK's TLS engine.** Processor milliseconds for each tunnel, with P-256 certificates and both ends in one
new JVM without an AOT cache, one run each:

| Tunnels | Server's loop, JDK | Server's loop, BoringSSL | Process, JDK | Process, BoringSSL |
|---|---|---|---|---|
| The first | 547 | 156 | 2,970 | 770 |
| 2 to 101 | 6.0 | 2.5 | 35 | 11 |
| 302 to 801 | 4.3 | 0.7 | 23 | 4.3 |
| 802 to 1,301 | 2.5 | 0.5 | 12 | 2.8 |

**Calls to hosts have their own event loops.** A run without tunnels no longer waits for the server's loop, or records its stalls. A
run with tunnels still records them, through its [probes](../docs/faults.md#faults-of-the-labs-network).

The two were measured together, once each, on the audit's first 210 s. Its 8 cores also had 32 busy loops in their own sessions
and other work, and the agents' threads were dumped every 4 s.

| | Before | After |
|---|---|---|
| Tunnels that timed out | 62 | 0 |
| Samples of an event loop in a handshake, on the two agents with tunnels | 24 and 26 | 6 and at most 4 |
| Canaries not acknowledged within 2 s | 835 | 571 |

## Wrong guesses

- A race in closing a tunnel. The broken tunnels came in the same bursts as the timeouts.
- A blocking call on an event loop. Many samples were in calls to hosts, but runnable, in `unpark` or a socket write.

## Left as it is

- Tunnels as streams of one HTTP/2 connection would need no handshakes. They would share a flow-control window and TCP's
  retransmissions, although a partition must hold only its own links. It was not tried.
- An agent has the [scheduling weight of one host](full-size-load.md#findings). In these runs each got about a quarter of a core, and its JIT
  compilers used as much as its Vert.x event loops. That is the probable cause of the late canaries.
- A node loads its TLS classes on an event loop when it starts, which took over 5 s under this load.
- Tunnel probes give an upper bound on a stall: it counts from the sending of the previous probe, is doubled, and merges with the
  next. Sustained round trips of half the stall threshold are thus one long stall. A later audit recorded 6.5 s in a run on two
  agents, with no effect on its outcome. A record that is too short could make a repeat look unjustified.

## Can an inexact stall record change a verdict?

**Overlapping records did.** A tunnel's stall is recorded once per threshold with its duration so far, and a pause of the agent is
recorded by each of its event loops and health checks. The judge added their lengths, and gave each record its own capacity. Three
records of one 950 ms stall thus explained the loss of a 2 s lease, and two records of one 630 ms stall explained two repeats. Both
must be undetermined, so a run could pass that should have been blocked. The judge now takes the union of the periods. No
failure depended on either sum.

**The tunnel's upper bound stays.** A cause is a stall that *could* have outlasted the lease, and the probes cannot exclude that
for any part of the bound. A bound longer than `canaryLapse` also restarts the quiet window, so a network that is always slow
cannot give a pass.

**Canary timeouts need no record.** The judge derives them from the gaps between `CanaryPlanted` records, for the quiet window and
for a resend's silence. What else delays a canary and an engine's request alike has its own record: the listening socket is on a
monitored event loop, and a slow witness gives `WitnessStalled` and an `AckAnomaly` for each attempt. Recording the timeout as a
stall would only explain repeats of steps whose own acks were prompt.

## The cost of tasks

With a task for each cell, the audit's TLS lab finished no run: the coordinator spent two cores in PBKDF2, and its fences timed out. Each call of `WitnessClient` made a client for each replica, and Vert.x
builds a PKCS #12 key store for each client. Every running task is read once a second. The keys are now parsed once for each process, and a call reuses the connections of one that ended in the last 5 s.
One shared connection for each replica was not chosen, since all exports would then pass through one event loop.
