# The harness's own hold counted as a slow store

**Found by** a review of the judge (L1), and reproduced on Redis with 0.3.0. The engine was the `init` template, changed to ignore a lost fence, under `thorough` filtered to
delayed messages. Four of its forbidden repeats were `explained` by "a request that a service left unanswered", and four were only `undetermined`. Others failed that run.

**Cause.** A held request also made a `ServiceDelayed`. The judge dropped that record only if its shape equalled the message's, and the two differ for Redis, SQL commits, HTTP RPC and
MongoDB. The wait then became a fact without the limits of a held message, such as belonging to another step. A request that waited in a partition did the same.

**Fix.** Each segment carries the `Request` objects that it completes, and the proxy suspends exactly their waits while the segment is held or blocked. They begin again at the release, so a store
that is slow afterwards still counts. Agents say so with `HeldRequestsExcluded`. The judge subtracts partitions from a slow store's wait.

Evidence of 0.3.0 has no identity. `LegacyHeldWaits` drops a wait that began with a hold of the same command, and takes any other that the hold can have caused for noise.

**Rejected.** Giving waits the messages' shapes is still text, and misses the requests behind the held one.

**Result.** Judged again, all eight repeats are `unjustified`. The fenced twin passes (102 explained repeats), as do BullMQ (199 experiments, 174 repeats) and db-scheduler (`quick`).
On PostgreSQL only the correct template ran, so no wrong excuse was shown there. It passes 281 experiments, after the fix of [another bug](bug-submission-not-profiled.md).

**Tests.** `HeldRequestTest`, `HeldWaitsTest` and `RecordedTrafficTest`. **Cost:** bundle format 4. A run of 0.3.0 is still exported as format 3, which keeps its digest (`BundleIndexTest`).
