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

**An operation that differs only in numbers** still got no fault after eight polls. The Python example was given 12 to 19 polls of `POST /apply` with `op: 0`, and then an unfenced reset with `op: 1`.
It passed the delays at that route, and now fails; its fenced twin passes.

`ValueVariants` splits requests with equal words into fields. A new value in a field that has repeated a value three times is a variant, so a poll's counter is none. The variant's number is a digest of the field's
index and value. Numbering in order was rejected: a clock in whole seconds would renumber the operation in each run. With a digest, such a variant is in only one trace, and so is no point.
The test is `shouldKeepOperationsThatDifferFromManyPollsOnlyInANumber`, with text and binary numbers. A length field can add a needless optional point.

**Open.** A thirteenth operation of one shape and step gets no fault (`knownIssueThirteenthOperationOfOneShapeIsNoPoint`), nor does one after eight polls that differs only in a field that changed with every poll.
Without a limit, each poll with a random word or a counter would add about 25 experiments.
