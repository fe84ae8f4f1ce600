# Errors from the store

## Problem

No store ever answered with an error in a run. `swallowed-ack-error` and `swallowed-ack-error-reconnecting` (B16) passed `thorough`: they try
to remove a finished job from an in-progress list twice, ignore the second error, and requeue the list on SIGTERM. The second hides connection errors behind
a reconnecting client, so only an error *reply* reaches the defect. In the other direction, a real deadlock on a completion write had no record, so an engine that then ran the step again failed.

## How the proxy rejects a request

| Option | Result |
|---|---|
| Write an error reply, and drop the request | Wrong for PostgreSQL: the client believes that its transaction is aborted while the server would commit it. Wrong for any pipeline, since the error overtakes earlier replies |
| Always send a substitute, and rewrite its reply | Keeps the order for free, but HTTP has no harmless substitute, and the reference store does not know `PING` |
| `PREPARE TRANSACTION` with an overlong id in place of `COMMIT` | Fails and rolls back in one reply, but needs a Parse of its own in the extended protocol, and only PostgreSQL itself has it. Not built |
| **A barrier, and a substitute only where the server has state** | Chosen. The request waits for all earlier replies, and later ones wait for it. The translation sits before the framer, which so sees only the client's view and needs no special case |

For HTTP/2, resetting the stream after its headers were forwarded would let a handler that ignores the body run. So a cell's proxy holds HEADERS until the first message is complete
(at most 20 ms), and the server sees only a gap in the stream ids. The client gets a WINDOW_UPDATE for the discarded bytes.

`BEGIN` is never rejected: pgjdbc pipelines it with the first statement, which would then commit by itself while the client sees an error. No real server does that.
For Redis, `-BUSY` was chosen over `-READONLY` (never given to a read) and `-LOADING` (redis-py raises it as a connection error, which would have hidden the second case).

Checked against PostgreSQL with psycopg 3, and against Redis with redis-py:

| Rejected | Client saw | Transaction state | Rows afterwards |
|---|---|---|---|
| An autocommit insert | 40P01 | idle | 0 |
| The second insert of a transaction | 40P01, then 25P02 | aborted | 0 |
| `COMMIT`, simple and extended | 40001 | idle | 0 |
| `BEGIN; INSERT; COMMIT` in one query | 40001 | idle | 0 |
| The middle of a pipeline of three | 40P01 | idle | 0 |
| The middle of a Redis pipeline | OK, BUSY, 2 | | the other two applied |
| `MULTI` to `EXEC` | EXECABORT | | none applied |

## What an error excuses

- **The store's own errors.** Counting every one would excuse nearly any repeat of an engine whose polls conflict routinely. Counting none as proof would leave a correct engine `blocked`.
  So the proxy follows which workflow ids a connection has carried since it was last idle outside a transaction. An error is proof only if that is exactly the step's workflow.
- **Wrong guess: merge a series of own errors into one period of noise.** A single `UNAVAILABLE` in an election can start a back-off that outlasts the lease. Each error of an unavailable store is now a doubt, like a failed connection.
- **Wrong guess: record equal errors once in 200 ms.** An engine that requeues and reclaims within that time has a second loss without a record, and would fail. Only errors that name no workflow, and so prove nothing, are thinned out.
- **Left out: one error for each shape at a gate,** as is done with resets. A renewal of two requests would lose two rounds in a row with no excuse. Heartbeats that are no points meet only the errors for a whole lease.
- **Wrong guess: stop all hosts as soon as the workflow is complete.** `effectively-once-rerun-on-stop` then repeated its step 76 ms after completion, which the judge cannot tell from a slow retry, and was `blocked`. The stop now waits for two stall thresholds.

## Results

`short-load` with the filter `store error|stop every host`, on 4 cores of a busy machine:

| Engine | Outcome | Required experiments that landed | Avoidable repeats |
|---|---|---|---|
| `swallowed-ack-error-reconnecting` | fail | 46 of 46 | |
| `swallowed-ack-error` | fail | Stopped at the first violation | |
| Their base | pass | 46 of 46 | 0 |
| The base of `rerun-after-deadlock` | pass | 42 of 42 | 0 |
| Temporal | pass | 43 of 43 | 0 |
| `rerun-after-deadlock` | pass | 42 of 42 | 10 |
| pg-boss | pass | 42 of 42 | 17 |
| BullMQ | pass | 42 of 42 | 13 |
| DBOS | pass | 56 of 64; the others are at `BEGIN`, `SET` or `ROLLBACK` | 0 |
| db-scheduler | pass | 78 of 86; the others are at `BEGIN` | 8 |

The counts include 9 scenarios.
