# FAIL-2: `check` printed a `takeoverTimeout` above the lease

**Found** by an independent test of the clients.

**Symptom.** For a lease of 3 s that is scanned every 15 s, `check` printed more than 6 s. With that value the correct engine failed or was blocked.

**Cause.** It halved the time to a takeover, which includes the wait for the scan. That time bounds the lease only from above.

| Option | Why not |
|---|---|
| A smaller fraction | A scan can be any number of times slower than the lease |
| The least of several takeovers | Each follows a scan, so all have about the same phase |
| The observed renewal interval | The lease less that interval can be shorter than the interval |
| The least admitted value, 200 ms | It fails no correct engine, but then any brief hold excuses a broken one |

**Fix.** `check` prints `FILL_IN`, how to derive the value, and the measured bound. A manifest with that placeholder is refused. The other suggestions had the same mistake:

| Value | Was | Now |
|---|---|---|
| `sessionTimeout` | Half the time to a takeover | `FILL_IN` |
| `recoveryDeadline` | Twice one recovery, which may have just preceded a scan | `FILL_IN` |
| `ackTimeout`, if the host repeats without closing its connection | The wait with its backoff; a quarter too much was accepted | `FILL_IN`, and only 100 ms of tolerance. After a close it is still measured, since a close permits the repeat by itself |
| `takeoverTimeout`, when `ownership: connection` is refuted | Its default, `ackTimeout` | `FILL_IN` |
| `takeoverTimeout` and `stepTimeout`, if no takeover was seen | Both dropped | `stepTimeout` stays, and the advice names `recoveryDeadline` |
| `ownership: connection`, for a lease with a slow scan | Advised after `recoveryDeadline` | Advised only after a further minute |

**Test.** `TimingReviewTest`.

**Cost.** `check` takes a minute longer for an engine that wrongly declares a lease.
