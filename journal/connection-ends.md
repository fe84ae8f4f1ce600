# Record how a connection ended, not what it held

## Problem

Version 0.4.0 guessed from traffic which connection owned a workflow, and which closed connections were still in a pool: seven classes, 520 lines,
and four known issues. Four more defects were then found in those guesses:

| Defect | Wrong verdict |
|---|---|
| After a FATAL, node-postgres closed first in 11 of 40 trials. That counted as orderly, and left no record | A correct engine fails |
| A refused login left `startup` pending, which proved a loss for every workflow of the host | A broken engine passes |
| A CancelRequest counted as a broken link, and a Kafka Metadata request as a PostgreSQL start-up | `fail` becomes `blocked` |
| Advisory locks were miscounted after a comment, `WITH`, `DISCARD ALL` or two statements | The wrong session |

## Decision

One record, `ConnectionEnded`, says who ended a connection and whether a request failed. The guesses are deleted, and an end that no fault caused is only a doubt.
Each framer reports a `CloseNotice`, and that decides the initiator before the order of the closes does.

| Option | Why not |
|---|---|
| Any error before a host's close is fatal | node-postgres's pool closes a connection after every failed query. Each lost `INSERT` claim would cast doubt on its host. So each protocol has a list of fatal errors |
| PostgreSQL: an error without ReadyForQuery is fatal, as in 0.4.0 | An ordinary error after a Flush has none either |
| Unframed: delay the host's end of file, to see whether the server closes by itself | It delays the release of a session lock, and each close of a host that connects for every operation. Not built |
| Unframed: a close directly after a reply is orderly, as in 0.4.0 | That reply may be an error. It is now a doubt, unless the connection served one operation |
| Read more than eight bytes before choosing a protocol | The framers of intercepted connections need the first bytes at once. PostgreSQL's now checks the start-up parameters and falls back, as MongoDB's does with its operation code |

A reply that the proxy still held when it reset the connection had ended its request in the framer, so the end looked idle. Held data now makes it pending.

`ConnectionEndTest` has each protocol's bytes with either side closing first. `PostgresLinkTest` has a broken engine and a correct twin for each defect.
The fatal errors of MySQL, MongoDB, Redis, HTTP/2 and AMQP are tested only with bytes written for the test, not against servers.

## Cost

A store that ends a session by itself now blocks a correct engine that repeats the step, where 0.4.0 could pass it.

## A reset a millisecond before the gate

A certification of db-scheduler was `blocked` by one repeat in 6,232 experiments. A reset was due at the reply to a heartbeat, which came between the claim and the gate, 1.1 ms before the latter. The body
ran, its completion write failed on a pooled connection that the reset had ended, and the step was revived 6 s later. The engine's log shows all of this. The same reset after the gate is a loss.

| Option | Why not |
|---|---|
| Run the experiment again | An undetermined repeat could be retried until it passed |
| Keep the client's socket open, and record its first write | The client would not learn of the reset while idle, which is another fault |
| Any reset after the claim is a loss | An engine that queues the step again and also runs it would pass |
| A loss once the lease has expired and the effect is sent, if the host had no connection from the reset to its gate | Chosen. Such a host cannot have given the step back before it ran it |

The reset of a host's only connection has the record of a dropped message, so it still leaves doubt.
