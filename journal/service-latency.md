# Measuring service latency at the link proxy

## The problem

A correct engine with a slow store failed on 3 of 4 seeds: its lease expired with no fault on record. The judge could not
excuse every repeat as a possibly slow store either, or an engine without a heartbeat would pass. It needs a measurement
whose absence is evidence.

## Options

| Option | Result |
|---|---|
| Time the harness's status requests only | Not built alone. It samples only the hosts that are polled, so its absence proves nothing. Kept as a second signal, because it also sees connection pools |
| Time bursts of bytes on every connection | Not built alone. Temporal multiplexes long polls and calls on one HTTP/2 connection, where any reply would end a slow call's wait, and a poll would look like one. Kept for unknown protocols |
| Let the manifest name its long polls | Rejected. A wrong declaration would give a wrong verdict |
| Frame each protocol, and record waits by shape | Chosen. The quiet window shows which shapes are long polls |

The races already parsed HTTP/2 frames and PostgreSQL messages, so both moved into the new `framing` package. That fixed two
faults: a ParameterStatus or a notification hid the reply to a COMMIT, and the Sync that a server ignores during COPY was
counted. HTTP/1.1 and HPACK use Netty's decoders. RESP has its own reader, because Netty's codec lacks RESP3.

## Real traffic

Quick profile, seed 1, on a machine that other runs shared.

| Engine | `ServiceDelayed` records | In the quiet phase | Shapes |
|---|---|---|---|
| Reference | 23 | 0 | One, from its binary protocol |
| Python example | 51 | 0 | 7 routes |
| Python example with a slow store | 4,327 | 0 | 9 routes, with waits of up to 7.8 s |
| db-scheduler | 109 | 0 | 6 statements |
| Temporal | 6,458 | 307 | 8 methods. Only `PollWorkflowTaskQueue` and `PollActivityTaskQueue` wait in the quiet phase |

Temporal's development server is often slower than the 200 ms threshold under load: 2,249 records are its two `Respond` calls.

## Cost

`LinkProxyBenchmark`, old and new alternately, nine measurements each, at a load average of 40 to 75 on 32 cores:

| | Before | After |
|---|---|---|
| Messages/s, first series | 232,000 (189,000 to 285,000) | 201,000 (157,000 to 301,000) |
| Messages/s, second series | 210,000 (112,000 to 259,000) | 217,000 (119,000 to 253,000) |
| Proxy CPU per message, second series | 15.9 µs (14.7 to 18.8) | 15.8 µs (15.2 to 18.6) |

The first series suggested a loss of 13%, but its ranges were too wide to tell, so the benchmark now reports CPU time too.
Without sockets, an exchange costs 0.1 µs in an unknown protocol and 2 µs in HTTP/1.1. HTTP/2 was not measured alone.
The hot path copies a prefix and keeps a start time. The regular expressions run only for a wait that reaches the threshold.

## Wrong guesses

- Parts of a continuing wait that only touch can leave gaps, because the recorder reads its clock after the proxy does. The
  first fix overlapped them by a whole threshold, which inflated the judge's sum for long polls by a quarter. It is now a tenth.
- Ending a wait at the client's end of file looked right, since a client that times out closes its socket. But a client
  that half-closes after its request sends the same FIN, and its waits would all have been missed.
- A pool check is an empty statement, and had an empty shape until db-scheduler showed it.

## Confirming a partition

The same callbacks replaced a partition's constant confirmation. Any held byte, end of file or reset counts, also an
HTTP/2 ping, because a missed keep-alive can cost a host its connection. A partition of several hosts lands when one of them
has held traffic: requiring all would leave real losses unexplained whenever one host is idle. The change showed that the
peer partition of the `peer-forwarding` variant had never held anything, in 3 of 3 tries, although it had counted as staged.
