# FAIL-5: gRPC's `ABORTED` was no store error

**Found** by a design review, by reading. An independent test of the clients then showed the same with MariaDB's error 1020 (CLIENT-1).

**Symptom.** A repeat after `ABORTED` was unjustified, although the same history with SQLSTATE 40001 was excused.

**Cause.** The list of transient errors had no conflict for gRPC. It also lacked three of MySQL's conflicts, and had nothing for MongoDB.

**Fix.** They are recorded like PostgreSQL's. HTTP 409 stays an answer: engines use it for a lost claim and a stale completion, and a repeat after those must fail.

**Test.** `TransientErrorTest`. No real gRPC or MySQL server was run after the fix.

**Cost.** None.
