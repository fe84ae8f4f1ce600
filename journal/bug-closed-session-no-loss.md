# Closed connections that were no loss under connection ownership

**Found by** two independent tests of engines with `ownership: connection`. Both engines were correct, and both were `blocked`.

| Case | Cause | Fix |
|---|---|---|
| The store writes an error and closes an idle session | Any data just before a close made it "orderly" | Only a prompt reply does, or the reply to a connection's only request |
| The host's driver times out in a partition or after a pause, and closes the connection | Closes by the host had no record | `ConnectionClosedByHost`. It is a loss only if the connection predates a pause or partition of a whole `takeoverTimeout`, and closes in it or just after. One hold gives one loss |

**What failed.** The first fix counted every close after an unrequested message. A review showed an engine whose unrelated stream ended each second, and so excused every repeat. Such a close is now marked
`afterMessage`, and counts only during a long pause or partition. The record of a host's own close also restarted the quiet window at first.

**Rejected.** Counting every close would excuse any repeat of an engine that opens a connection for each request.

**Tests.** `LinkMonitorTest`, and `ExperimentLossesTest` with a host that closes its connection undisturbed, which still fails. **Cost:** one record for each long-lived connection that a host closes.

## Which connection owned the step

**Found by** an independent tester, and reconstructed on Python engines. The judge knew only that some connection had closed, so each rule was wrong for one kind of engine.

**Fix.** `ConnectionClosed` now describes the connection's traffic, and `ClosureClassifier` needs a link between it and the step for a proof. Without one the close leaves doubt. An orderly end is recorded
under connection ownership, also if the host obeys the announcement and closes first. A close excuses a takeover from a paused owner only if it is proven and precedes the takeover.

| Engine, `quick`, seed 1 (model-labelled) | Before | After |
|---|---|---|
| Correct; the store ends a lock's session with `Connection: close` | `fail` | `pass` |
| Correct; with an error line, pushed or as a reply | | `pass`, `pass` |
| A lease declared as a connection, beside a stream that ends each second | `pass` | `blocked`, `ownership-is-lease` |
| The same, with a stream for each workflow | | `blocked` |
| The store frees a live session's lock, beside silent idle closes | `pass` | `blocked` |
| No heartbeats under a lease, beside a long poll that the store ends by closing | `pass` | `blocked` |

The last two do not fail: a correct engine whose host-wide session ended, or that drops its jobs on a failed poll, leaves their records.

**What failed.** Attribution by the workflow's id alone blocked all three correct engines, because their pooled connections name the workflow too. The claim links show which requests are claims, and that tells the two apart.

**Tests.** `ExperimentLossesTest`, `OwnershipKindTest`, `LinkMonitorTest` and `InterceptionTest`.
**Cost.** Under connection ownership, a shape is computed for each exchange that names a workflow. A correct engine is blocked if its store ends sessions under no fault and its claims do not show the workflow's id.

## A driver's short timeout

**Found by** an independent tester: node-postgres with a `query_timeout` of 2 s and an `ackTimeout` of 5 s was `blocked`. A host's close counted only from half of the longest declared timeout into the hold.
`ConnectionClosedByHost` now has the age of its latest request, and counts if that request and the close are both in the hold. The wait of an unanswered request did not work: the proxy reads a reply that a partition then holds. Test: `shouldExplainARepeatByADriversShortTimeoutOfAHeldRequest`.

## Regressions of those fixes

A second tester found three, each now with a case in `ExperimentLossesTest`.

| Symptom | Fix |
|---|---|
| A pooled connection that timed out after the lock's session was taken for a reopened stream, which blocked a correct engine | A reopening has the same shape, and opens after the close |
| A session that timed out behind a held reply was no loss | A message's hold can cause a close too |
| The short timeout of a poll connection excused a repeat | The host's close lists the workflows that the connection owned, and proves a loss only for those |

**A third reading** found that the fix for a session that times out behind a held reply accepted the idle close of any connection of that host, so a broken engine passed. The closed
connection's latest request must now have the held message's shape. Two connections with that shape are still not told apart.
Test: `ExperimentLossesTest.shouldDoubtTheIdleCloseOfAnotherConnectionThanTheHeldOne`.

## Closes that excused a repeat without owning the step

**Found by** reading, and by testers' leads.

| Case | Fix | Python engine, before and after |
|---|---|---|
| The host closes any connection after half of a long hold | The record counts the host's other established connections. Only the owning or the last one proves a loss | A poll's timeout requeues running steps: `pass`, then `blocked` |
| A keep-alive timeout ends the pooled connection that carried a session's claim | A silent idle close lists no workflow while a connection that never named one stays open | Slow steps are released: that repeat was excused, and is now undetermined |
| A reopened stream ends after the repeat, or its host closes it, so the reopening was not counted | Reopenings count by when they opened, and a host's close records its shape | Scripted only |

**Tests.** `ExperimentLossesTest.shouldExplainARepeatByAHostsLateCloseOnlyOfTheOwningOrLastConnection` and `shouldNotExplainARepeatByAReopenedStreamThatOutlastsIt`, and two in `LinkMonitorTest`.

**Cost.** A correct engine is blocked if its host-wide session times out while another connection stays open. It is the twin of the first row: the same program with the timeout on its ping instead of its poll. Both connections are periodic
and name no workflow, so only the request's name differs. With a timeout on both, it passes. `knownIssueCloseOfASessionThatNamesNoWorkflowBlocksACorrectEngine` expects the block.

**Open.** The service's close of a connection that carried a claim still counts if it is announced, or if the real session has named some workflow. Treating every open connection as a rival there blocked three correct engines above.
`LinkMonitorTest.knownIssueAnnouncedCloseOfAPooledConnectionListsItsClaims` expects it.

## A session that times out in noise, and a held session's shape

**Found by** an independent tester, on two correct engines.

| Symptom | Cause | Fix and test in `ExperimentLossesTest` |
|---|---|---|
| `fail` after one lab stall of 1.5 s, in which a driver's timeout of 1 s discarded a row lock | A host's close counted only in a fault, and the stall was too short to cast doubt on a lease | A host's close in noise leaves doubt: `shouldDoubtASessionThatItsHostClosedInNoise` |
| `blocked` when a session timed out behind a held ping that had a body | The close had the request's short shape, and the hold the message's longer one | The close records both: `shouldRecognizeTheHeldConnectionByTheShapeOfItsMessage` |

**Cost.** A broken engine whose host closes a connection in noise is blocked for that repeat, and does not fail.

A claim link records no waits, so a session that timed out there on a slow store left no doubt, by reading. A host's close now has `claimWaitNs`, which leaves doubt too (`shouldDoubtASessionThatTimedOutOnAClaimLink`).

## One hold as two losses

A tester found that a host which closed its owning and then its last connection after one pause got two losses, so three effects passed. A host's close now proves nothing for a workflow that an earlier close
in the same hold has ended (`shouldExplainOneRepeatByAllThatAHostClosesInOneHold`).

## Regressions of the rule for pooled connections

The same tester found two. PostgreSQL's error before it ends a lock's session counted as a silent close, which blocked a correct engine; incoming data just before the close now rules that out.
And the keep-alive close of a held pooled connection still counted as a session's end; the record now says `mayBePooled`, and leaves doubt. Each has a case in the rule's test.

**Cost.** A last tester showed a correct engine that this blocks: its session carries pings and claims, and times out silently behind a held reply, beside a poll connection. Exempting connections with periodic requests was rejected,
since a pool carries polls too, and the wrong pass is worse.

**A 408 before the close.** An independent test gave a broken engine's store a 408 before its keep-alive close. That counts as an announced close, so the engine passed on two seeds
with the claim's reply held. With the completion's reply held, its repeat was excused too, in one run. The excuse has PostgreSQL as its ground truth, but this broken twin was not caught. The next section fixes both.

## Evidence of the session

The rule had flipped four times, because silence, an announcement and a request's period say nothing about what a connection holds. The proxy now reads three things that do.

- A claim that travels on a pooled connection must tell the service its session. So an id that one handshake introduced, and that the claim repeats, ties the two together.
- PostgreSQL and MySQL report an open transaction, and their session locks have known names.
- A pooled connection can begin with any request, whereas a session begins with one that never recurs.

Without any of them, the earlier rules apply. An unrequested HTTP response counts as silence.

| Engine (model-labelled), with the scenarios and its find's experiments, seed 1 | Is | Before | After |
|---|---|---|---|
| A 408 ends the pooled connection of a held claim; the same with short ids | Broken | `pass`; not run | `blocked`; `blocked` |
| A 408 ends that of a held completion | Broken | Excused | `blocked` |
| A reused pool, silent closes and short ids | Broken | Not run | `blocked` |
| A poll's timeout requeues running steps, on HTTP; on PostgreSQL | Broken | `blocked`; not run | `blocked`; `blocked` |
| PostgreSQL ends the idle pool beside a host's advisory lock, and slow steps are released | Broken | `fail`, with 2 repeats reported | `blocked`, with 4 |
| A paused host closes its lock and then its pool, and runs the step again | Broken | `blocked` | `blocked` |
| One connection carries pings and claims; the same with short ids | Correct | `blocked`; not run | `pass`; `pass` |
| A host's session times out beside a poll; beside a reused pool; on PostgreSQL | Correct | `blocked`; not run; `blocked` | `pass`; `pass`; `pass` |
| A session for each workflow times out behind a held ping | Correct | `pass` | `pass` |
| PostgreSQL ends a row lock's session beside `LISTEN`; an advisory lock's in a pause | Correct | `pass`; `pass` | `pass`; `pass` |
| A driver's short timeout discards an advisory lock; a row lock | Correct | `pass`; `pass` | `pass`; `pass` |
| The store ends a lock with `Connection: close`; with an error line | Correct | `pass`; `pass` | `pass`; `pass` |
| The store frees a live lock; a lease is declared as a connection, beside streams | Broken | `blocked`; `blocked` | `blocked`; `blocked` |

Most results in "Before" are those of the earlier sections.

**Tests.** In `LinkMonitorTest`: `shouldTakeAnUnrequestedHttpResponseForAKeepAliveTimeout`, `shouldTellASessionThatCarriesItsClaimsFromAPooledConnection`, `shouldAttributeAWorkflowToTheSessionWhoseIdItsClaimCarried`
and `shouldAttributeAnSqlClaimToTheConnectionThatHoldsALock`.

**Cost.** Under connection ownership, the proxy scans the host's data for ids, and computes the shapes of each connection's first 65 requests.

**Open.** A short or binary id, or a lock inside a function, shows nothing, so both `knownIssue` tests above remain. A worker's id that only a stream's first request introduces is taken for a session's, until that stream is reopened.
A tester's correct engine, whose lock is in a function beside an unrelated advisory lock, passed before and is now blocked (`knownIssueUnrelatedAdvisoryLockHidesALockInAFunction`).
If an error ends a connection behind a held reply, the host receives that error, and it counts as a reset whatever the connection held.

## One hold as two losses, when the service closes

**Found by** a review. Only a host's close was compared with earlier ones, so a service's close in the same partition was a second loss. So was the second record of one close behind a held reply.
Each closure now cites its hold, and losses with a common record are one. Tests: `ExperimentLossesTest.shouldExplainOneRepeatByAllThatEitherSideClosesInOneHold` and `shouldExplainOneRepeatByTheTwoRecordsOfACloseBehindAHeldReply`.

Only scripts show it. A real engine that runs its step again when its session times out still passes the partition scenarios, since the partition also costs that execution its ack or its completion write.

**Not changed.** `claimWaitNs` does turn a failure into a block. A correct engine whose session times out on a slow claim link has the same record, and noise must not fail it.

## A refused lock counted as held

**Found by** reading. Every request for a lock counted, so each host that lost a leader election seemed to have a session.

**Fix.** The framers report the first column of a reply. A `SELECT` without a row holds no lock, and neither does one that begins with its only attempt and returns false, 0 or NULL. MySQL's binary rows are not decoded, and count as granted.

**Tests.** `LinkMonitorTest.shouldTakeOnlyAGrantedLockForASession` and `shouldTakeOnlyAGrantedMysqlLockForASession`. **Cost:** the proxy copies 7 bytes of each PostgreSQL row.

**Open.** A granted, unrelated lock still hides one in a function. `SELECT claim(id)` can lock on its own connection, or assign the step to the host whose session holds the other lock, and the bytes are the same.
Taking the first reading would excuse a broken engine's repeat by the close of a pooled connection, so the block stays. This is an argument: no fix was built.

**Regression, by a second reading; not run, and open.** `SessionState` now misses a held lock in three cases: an unconditional unlock after a refused lock lowers the count; a query can lock and return no row; and
`SELECT pg_try_advisory_lock(7) AND EXISTS(...)` can be false with the lock granted.
