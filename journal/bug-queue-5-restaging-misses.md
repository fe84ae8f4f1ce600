# QUEUE-5, DOC-23: a cell missed a survived fault for 400 s

**Found** by a measurement of DBOS's certification, once. DOC-38's run that waited 200 s for two experiments has the same symptom, but left no evidence.

**Symptom.** One cell repeated `crash-services` at the reply to a child step's `BEGIN` 56 times. The gap then cost a second quiet window.

**Cause.** The trace had that reply in a transaction that already named the workflow, which needs the JDBC driver to send `BEGIN` and the next statement together. An older connection sends a Sync between them.
A miss causes no fault, so the connections only age, and a cell restarted no host while it restaged. In a certification on c7bf4387, the share of the workflows with such a Sync grew with the age of the connections:

| Tested workflows since the cell's last start of a process, or reset | 1 | 2 to 3 | 4 to 7 | 8 to 15 | 16 to 31 | More |
|---|---|---|---|---|---|---|
| With a Sync after `BEGIN` | 26% | 32% | 35% | 37% | 49% | 79% |

Whether a trace has that point is chance. Two further runs with the same seed had no miss.

**Fix.** A required restaging that has not landed in three attempts moves at once to a cell of its own, whose hosts are new and may restart. See [reruns-in-the-queue.md](reruns-in-the-queue.md).

**Tests.** `JobRunnerTest.shouldPassARestagingToADedicatedCellAfterThreeMisses`, and with real processes `StaleConnectionsTest.shouldRestageAFaultOnADedicatedCellIfOnlyNewHostsSendItsMessage`.
On c7bf4387 that run stood in the stage `quiet`, with every experiment counted as done, until the test timed out.

**Cost.** One cell for each such fault.
