# Messages and retries that got no fault

**Found by** a review of the code; the late retry by a run of BullMQ that met it by chance.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Under TLS no message was a point | Every message has the shape of idle traffic | The executor's first four exchanges on each side of a gate are points, by their order | `PointExtractorTest.shouldNumberTheEncryptedRequestsOfTheExecutor` |
| With one script or route for all operations, the reply that grants a claim was no point | Only a request that named the workflow got a variant, and a poll names none | A reply that names it gets one too | `PointExtractorTest.shouldAddVariantForReplyThatGrantsWorkflowToPollWithTheShapeOfTheSubmission` |
| MongoDB's `commitTransaction` was no point if idle polls commit too | The proxy knew no MongoDB transaction | A command with `autocommit` joins the last transaction that began on its connection | `MongoFramerTest` |
| BullMQ 6.9.14 repeats a tick if the creation of a schedule is resent after that tick was taken, and usually passed | A retry followed a lost reply at once | At each reply, a partition holds it, a reset loses it, and the partition then holds the retry. It failed BullMQ in its first run | `CapabilityEnumeratorTest.shouldLoseEachReplyOfAWaitAndDelayItsRetry` |

Sizes were rejected as shapes for TLS: they change with the lengths of ids, so a point would not recur.

**Limits.** No MongoDB server was run, and a transaction that moves between pooled connections is not followed. The reset goes to the last executor, or before any gate to the host that got the submission, so
the reply to another host's claim is only delayed.

**Cost.** One required experiment for each reply. An engine with TLS now has about as many experiments as one without.
