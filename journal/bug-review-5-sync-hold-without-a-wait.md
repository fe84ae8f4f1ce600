# REVIEW-5: held syncs excused a takeover although nothing had waited

**Found by** a second reader of the judge's changes, by reading. A scripted history confirmed it.

**How it showed.** A store kept answering its owner while its syncs were held, and another host ran the step after a lease. The run passed.

**Cause.** `SyncsHeld` says only that the hold is armed, and the judge took it for a hold of every host.

**Fix.** It is a proof only for an executor with a recorded wait in the hold, and otherwise a doubt. It is not dropped, since a renewal that expects no reply can be blocked without a record.

**Still open.** Under `assignment: server` it stays a proof. The server's wait for a `COMMIT`, or for its own disk, leaves no record, so a doubt would block correct servers.

**Test.** `SyncHoldTest.shouldNotExplainATakeoverFromAnOwnerThatTheStoreKeptServing`. The older test there had no wait, and now has one. **Cost.** None.
