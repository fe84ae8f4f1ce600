# A stream without a seal was exported empty

**Found by** an independent check of clients' records against the bundles: one bundle lacked 37 acknowledged attempts after its agent was erased during an outage of a witness majority.

**Shown** on a lab of two shards: kill the agent and two witnesses of the second shard during the load, and start those witnesses once the run is judged. The bundle's stream
of that shard had 0 bytes, while every replica held it.

**Cause.** A stream that neither its writer nor the recovery could seal within `outageTimeout` has no seal. `BundleWriter` took that for a length of 0, and even truncated what
the prefetch had copied. The run was `runner_blocked`, but a duplicate in that stream was missed.

**Fix.** The export copies every batch that a replica supplies for such a stream, and waits `outageTimeout` for replicas that do not answer. The coordinator first tries
the fence again, so that a writer that still runs gets no further ack. The stream is still a defect. In the same trial the bundle now has 23,866 bytes, as has each replica.

**Not chosen.** Waiting for the shard without a limit would keep every attempt, but the manual promises `runner_blocked` after `outageTimeout`. So what only replicas that stay down hold is still absent.

**Test.** `BundleTest.shouldKeepRecordsOfStreamWithoutSeal`.

**Cost.** While a shard's majority stays down, the verdict comes up to two more `outageTimeout`s later. The format is unchanged.
