# A request that a connection sends only once blocked a correct engine

**Found by** an independent test of the clients, with mysql2's `pool.execute()`.

**Symptom.** 10 of 55 required experiments never reached their point, a `PREPARE`. The run was `blocked`.

**Cause.** Traces run on fresh cells, so each of the three met a connection that had not prepared the statement. Warm connections never send it again.

**Fix.** A request that had the same bytes in several runs, but never twice on one connection, gives optional points. They still run. The rule names no protocol, so it also covers a script that is loaded once.

**Options that failed.** Warming the cell first was rejected: a pool may open a connection at any time. Counting by shape would make a `COMMIT` optional on a pool that rotates its connections.

**Test.** `PointExtractorTest.shouldNotRequireRequestThatEachConnectionSentOnlyOnce`. The tester's case passes.

**Cost.** On an engine that opens a connection for each request, a request with constant bytes that idle hosts never send is optional too.

**Regression.** A tester saw in the code that the `COMMIT` of an engine with one connection for each transaction matched this rule, so its faults became optional. A request that ends a transaction
in every run is now exempt: `PointExtractorTest.shouldRequireCommitOfAnEngineThatOpensAConnectionForEachTransaction`. No such engine was run.
