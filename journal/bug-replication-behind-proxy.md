# STAGE-3: the member that crashed was the proxy

**Found by** an independent test of the verdicts, with `replication_behind_proxy.py`.

**Symptom.** An engine on an asynchronously replicated store passed if its hosts reached that store through a proxy service.

**Cause.** The serving member was the one that the host talked to. The hold of all links between members also cut the proxy off from the store, so no write reached the primary.

**Fix.** The trace lists the backends: the services that get the workflow's id from other services, and that can fail over. Each experiment on the serving member or on the links runs again for each backend, and its hold leaves the links from the front services open.
`TargetPremise` checks that the member which was hit had the workflow. Each member of a replicated service is also crashed by name after such a hold, since the latest request can have gone to a read replica.

Choosing the deepest member at run time would have added no experiment. But a primary that pushes to a follower service looks just like a proxy in front of a store, and a server's own replication would have gone untested.

The first version omitted a store that the hosts also read directly, and the failovers in waits. An independent test (VERDICT-2, `backend_with_direct_reads.py`) showed that its engine passed again.

**Test.** `BackendsTest`, `PremiseTest`, `MemberActionsTest`, and the variants `proxied-asynchronously` and `proxied`. The script now fails its engine, after 23 real failovers instead of one.

**Cost.** One experiment for each member of a replicated service. With a backend, the experiments on members nearly double: the script's filter selects 154.

**Not fixed.** `possibleFailovers` still counts a cell whose members connect anew for each request: 73 cells for those 23 failovers.
