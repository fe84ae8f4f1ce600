# The shape of a long statement depended on its literals

**Found by** an independent test of the clients.

**Symptom.** A PostgreSQL statement of over 2,048 bytes with a serial id in its text had three shapes in one run. 12 of 37 required experiments did not land.

**Cause.** The statement was cut before its literals were removed, so a longer literal moved the cut.

**Fix.** PostgreSQL keeps 16 KiB, as MySQL does, and a shape uses the first 8 KiB that remain without literals. A larger limit alone would only have moved the defect.

**Test.** `PostgresFramerTest.shouldGiveALongStatementOneShapeWhateverTheLengthsOfItsLiterals`. The tester's case passes.

**Cost.** The proxy copies up to 16 KiB of a statement. One of over 16 KiB, more than half of it literals, can still vary.
