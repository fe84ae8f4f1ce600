# FAIL-4: `WATCH` was answered with `-BUSY`

**Found** by a design review, against Redis 7.

**Symptom.** A pipelined `EXEC` overwrote a rival's claim, because its `WATCH` had never reached the server.

**Cause.** The proxy rejected every command but those that set up a connection. A busy Redis still runs `WATCH`, so no client expects that error.

**Fix.** Commands that a busy server runs are never rejected. Nor are `SENTINEL`, whose server runs no scripts, and an `EXEC` without `MULTI`, whose real abort ends every `WATCH`.

**Test.** `RealRedisRejectionTest` runs seeded pipelines through the proxy, and directly while an endless script makes the server busy for the same commands. Every reply must be equal.

**Cost.** The experiments that rejected a `WATCH` are inapplicable.
