# Servers that push steps

## Problem

Issue 34, item 4, and B18. Restate's server selects a worker and calls it. Version 0.4.0 could not see that call: it bypassed the proxy, so the run was
`blocked`. With a reverse tunnel in the adapter, one retry after a reset failed, because it ran on the host that had reported the won dispatch, and
the judge dated it from that win. Only 0 to 1.3% of the synthetic duplicates would have failed.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| How the server finds hosts | `EFFECTCERT_HOST_IPS`, or any registration | A balancer in the harness: its choice of host, and its retries, would be part of what is certified |
| Relation to `ownership` | Independent, with the default `connection` | A third kind of ownership: a server can also answer at once and expect heartbeats, which is a lease |
| A call as a message | The existing kinds, as the host sees them: the call is a push, its response a request | New kinds of point: every enumerator, action and report would need them, for the same faults |
| Restate's one stream for a whole workflow | Each data frame is a message, and all are one transaction | Whole bodies, as for outgoing HTTP/2: the request ends only with the workflow, so there was no point at all |
| Which ends are recorded | Only those with an unfinished call or a held response | All: a server that opens a connection for each call would leave doubt on every step |
| Waits on a call | None | The host is working. A slow step must not look like a slow store |
| The race | A scenario in a cell, which holds the data that names the workflow | In the main deployment: its members are shared by concurrent races, and run on another agent. Holding all links: heartbeats and connection set-up would misalign the rounds |
| Who is a racer | The member that sent the message, also for its response | Each end: a follower's acknowledgement would count as a second racer, and every replicated log would prove a race |
| Test of the declaration | Some raced step runs on another host than the winner | A call precedes the step: so does a notification upon which the host claims. And a server can push on a stream that the host opened |

`call-end` is a rule of its own because of a call to a host that is already paused. The server gives up and retries, and the host reads the call after it resumes.
That can happen several times in one pause. Under `quick`, 25 of Restate's 50 explained repeats cited it, and 3 of those twice.

## Wrong guesses

- **An omitted `assignment` could be assumed whenever the first executor had no win.** Two of the simulator's 456 failures became `blocked`, and so did
  the test of a claim after completion. The assumption now needs a single win that began before the first execution, as a submission does.
- **A record of the call's end would suffice.** A paused host got a step back only through a long poll, so the second of two waiting calls failed. A call's arrival now counts as one.
- **The reset of an HTTP/2 stream needed no record.** Restate ends a call that way when a leader steps down. The same behaviour then gave `blocked` over HTTP/1.1 and `fail` over HTTP/2.
  The feared cost, a reset after every finished call, did not occur: 41 ends in 1,500 workflows with ten faults.
- **The remaining doubt in the detection power came from the calls.** It came from the profile's ten faults in a load of 10 s. BullMQ had the same shares.

## Measured

Each row is one run with seed 1, on 4 cores of a machine with a load average of 20 to 130.

| Engine and profile | Outcome | Would have failed: concurrent, after a takeover, after completion |
|---|---|---|
| Restate, `quick` | `pass`, 107 s | 95.9%, 90.4%, 91.0% |
| Restate, `thorough` | `fail`, 1,432 s | 96.0%, 88.8%, 91.4% |
| Restate, `quick` with 40,000 steps | `pass`, 75 s | 96.9%, 94.0%, 94.1% |
| BullMQ, the same | `pass` | 96.2%, 92.7%, 94.0% |
| Restate, `quick` with 120,000 steps | `pass`, 138 s | 99.1%, 98.3%, 98.2% |

The run under `thorough` had 1,154 landed experiments, 787 explained repeats, 2 unjustified and 12 undetermined ones. In each of the 14, the repeat entered its gate 3 to 107 ms
after a member had logged `Processor became leader`. In the first finding, the new leader logged that at 04:29:00.435, and the old one `Conceding` at 00.608. The step ran on two hosts in between,
in an experiment without any fault: the previous one had paused a member. That run preceded the record of stream resets, which may make the second unjustified repeat undetermined.

## What remains

- A leader that moves after its experiment has ended is attributed to the next one.
- Members are raced only for step 0. A race for a takeover needs the lockstep to start before the fault.
- The enumerator cannot tell a call's response from a request, so it plans store errors there, which have nothing to act on.
- The adapter declares no capability, although Restate has retries, timers and signals.
