# DOC-35: a second writer could make a stream unrecoverable

**Found by** a review of the archive's design. It was a known issue without a test.

**How it showed.** Replicas A and B hold the sealed writer, and C a second one. C is silent while the run is archived, so the archive leaves the stream to the shard. B then loses its disk, and copies C.
Each download failed with "no witness node supplied all of stream", although A still had every byte. The test builds that state directly, and fails in the same way without the fix.

**Cause.** The reader chose the writer by a vote of the replicas, although the seal's hash names it exactly.

**Fix.** If an export does not match its seal, and the replicas have several writers, each is read until one matches. A reader also no longer asks a replica of another writer for the next batch, which used to cost its whole timeout.

Archiving every stream whole while a replica is silent would double the storage of all runs during an outage, and would not fit on full disks.

**What remains.** In that state only A has the stream, and repair does not overwrite B or C, so the loss of A's disk as well loses it.
Two writers need one task number on two agents, and so a restored registry together with the loss of every receipt of the run's start.

**Test.** `WitnessSocketTest.shouldExportTheSealedWriterAlthoughTwoReplicasHaveAnother`.

**Cost.** One request to each replica for a stream that does not match its seal.
