# An export stayed on a slow replica

**Found by** a reading of the code.

**How it showed.** In simulation, a replica that needed 4 s for each read supplied a whole stream, although both peers were fast. That delays a verdict, and changes none.

**Cause.** `StreamReader` left a replica only after a failure.

**Fix.** After a read of 200 ms or more, it prefers the replica whose last read was fastest. Reading from two at once was rejected, since it doubles the traffic of every export.

**Test.** `ReplicaScenarioTest.shouldReadOnlyOnceFromASlowReplica`.

**Cost.** None for fast replicas. Each export of a stream can still wait for one slow read.
