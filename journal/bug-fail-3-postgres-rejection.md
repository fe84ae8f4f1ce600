# FAIL-3: an injected PostgreSQL error let part of a transaction commit

**Found** by a design review, against PostgreSQL 15.

**Symptom.** After an injected error, statements that were pipelined behind it committed, which no real error permits. A `ROLLBACK TO` failed because its savepoint was missing.

**Cause.** The proxy replaced a whole simple query, and guessed its effect on the session from its first and last statement, which it split at every semicolon.
So `END $$` of a `DO` block was a `COMMIT`, and a `SAVEPOINT` or a `BEGIN` in second position was dropped.

**Fix.** The proxy inserts a failing statement, and the server does the rest. It reads only the statements before that point, which all control the session, and
does not inject if it is unsure where one ends. A full SQL lexer was the alternative, but the meaning of a backslash depends on the session's settings.

Reading for the same mistake found four more:

| Case | Was | Now |
|---|---|---|
| A `COMMIT` outside a transaction, or in a failed one | Failed, although the writes before it had committed | Forwarded |
| A statement before the `COMMIT` fails by itself | The proxy still sent its `ROLLBACK` | The `ROLLBACK` is inside the request, so the server skips it |
| A rejected extended `COMMIT` | The `ROLLBACK` query destroyed the client's unnamed statement | A named statement, closed at once |
| Several portals are bound before the first is executed | An Execute was taken for the latest Bind | Portals are tracked |

**Test.** `RealPostgresRejectionTest` runs seeded sequences of simple, extended, flushed and pipelined requests twice: through the proxy, and directly with a function and a
deferred trigger that raise the same errors. Every reply and the committed rows must be equal.

**Cost.** No experiment. A `COMMIT` that ends in a Flush can now be rejected too.
