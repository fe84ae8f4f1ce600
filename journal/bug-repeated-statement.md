# A statement that a step sends twice was faulted only the first time

**Found by** an independent test of the clients.

**Symptom.** An `exactly-once` engine that appends every event with one unfenced `INSERT` passed all of `thorough`.

**Cause.** A point was a shape's first occurrence. Further requests were told apart only by their words, and never in SQL.

**Fix.** In every protocol, each further request that names the workflow is a variant, up to 8 for a shape and step. While a gate is held, and in a schedule, repetitions are taken for periodic as before.

**Options that failed.** Words alone were rejected: they miss a state that is a number, and in SQL depend on whether the statement was prepared. Counting at a gate would make each heartbeat a point.

**Tests.** `PointExtractorTest.shouldAddVariantForEachRepetitionOfAStatementExceptAtAGate`. The older test of variants now sends its two renewals at a gate.
The tester's script first failed the engine in the load, which proves nothing about this fix. Without `--fail-fast`, the partitions at variants 2 and 3 failed it.

**Cost.** More optional experiments for such engines. The numbers of variants can differ from those in an earlier run.

**Regression.** A tester of engines found that the polls of a wait for a signal then used up the 8 variants. An unfenced `resume_workflow` after them got no fault, and the engine passed.
`Variants` now numbers repetitions apart from requests with new words. `shouldNumberOperationsAlikeAfterAnyNumberOfPollsOutsideAGate` guards what the older test did before it was moved to a gate.
It asserts the whole list of points, as that test did.

In SQL only the order counted, so polls with an operation's own statement still displaced it. After the eighth request, one with a word that no earlier one had is now a further variant:
`shouldNumberOperationsAfterPollsWithTheSameStatement`. No such engine was run.

**Open.** A thirteenth operation of one shape and step gets no fault (`knownIssueThirteenthOperationOfOneShapeIsNoPoint`), nor does one after eight polls that differs from them only in numbers.
Without a limit, each poll with a random word or a counter would add about 25 experiments.
