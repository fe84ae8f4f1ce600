# Short connections that bypass the proxy are not found (J19, D13): open

**Found by** a review of the journal.

**Symptom.** The check reads one snapshot of the open sockets. `SocketTableTest.knownIssueClosedConnectionIsNotFound` confirms that a closed connection is not in it. No engine was run.

**Options.** None was built.

| Option | Why not |
|---|---|
| Sockets in `TIME_WAIT` | They have no owner. The proxy, readiness checks and other services leave the same entries |
| Another source address for the proxy | Services that admit only 127.0.0.1 would refuse it |
| More snapshots | The result would vary under one seed, and each scans /proc for every host |
| A network namespace for each process | It would close the gap for TCP, but `effectcert run` works without the privileges for one |
