# CLIENT-4 and CLIENT-5: a link became unframed, and nothing recorded that

**Found** by an independent test of the clients, with MariaDB's own Node.js connector.

**Symptom.** A correct engine failed after a deadlock error (CLIENT-4). A broken one passed, since no fault was staged at its `COMMIT` (CLIENT-5). With `mysql2` both verdicts were right.

**Cause.** The proxy gave up on the connector's cached metadata, and silently treated the connection as an unknown protocol. It then saw neither errors nor transactions,
and the judge took the missing record of an error for proof that there was none.

**Fix.**

| Link | Now |
|---|---|
| MariaDB's cached metadata, progress reports, pipelined and bulk execution; a change of user | Framed |
| Compression in MySQL or MongoDB; MySQL's optional metadata | `FramingLost` names the feature. The run is `blocked` as `traffic-unreadable`, and `check` fails |
| Those, TLS, and a parse error after the server has answered in a known protocol | A repeat after the owner's effect is undetermined, as after a recorded error that names no workflow |
| AMQP | A `basic.nack` and the broker's close of a channel are recorded as errors |

A parse error blocks nothing by itself: it may be the proxy's own fault, and the team could not avoid it.

**What remains.** In a protocol that the proxy never knew, an error is still unseen, so a rerun after one fails. Doubting every such link would leave no repeat of an unsettled step that could fail there.

**Tests.** `RecordedTrafficTest` has a recording of that connector against MariaDB 10.11. `EncryptionTest`, `ErrorReplyTest`, `StoreErrorTest` and `ReasonTest` have the rest.
Progress reports, the change of user and AMQP's errors were not run against a real server.

**Cost.** An engine on that connector gets the experiments at its transactions.
