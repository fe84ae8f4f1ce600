# An export stayed on a slow replica

**Found by** a reading of the code, and an independent test of the lab under faults.

**How it showed.** With one witness's link at 256 kbit/s, a download of 450 KB took 38 s, against 0.3 s with that witness killed. That delays a verdict, and changes none.

**Cause.** `StreamReader` left a replica only after a failure.

**Fix.** After a read of 200 ms or more, it prefers the replica whose last read was fastest. That alone would still wait for the first read, so after 1 s it also asks another replica. Always reading from two was rejected, since it doubles the traffic of every export.

**Test.** `ReplicaScenarioTest.shouldReadOnlyOnceFromASlowReplica`.

**Cost.** None for fast replicas. Each export of a stream can still wait 1 s.
