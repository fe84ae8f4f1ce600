# A build expired just after its last use

**Found by** an independent test of the operator's tools. With a `buildRetention` of 40 s, a run waited for 45 s and was cancelled. Its `buildId` gave 404 after another 15 s.

**Cause.** The retention counted from the upload, although the manual counts it from the last use.

**Fix.** It counts from the end of the build's last run. A cancellation stores no time, so the coordinator also remembers when it last saw each build in use. After a takeover, a run
that was cancelled in the queue counts from its submission; the team then uploads the build again.

**Test.** `StoresTest.shouldRetainABuildFromTheCancellationOfItsQueuedRun`; the tester's script passes. **Cost:** builds count towards their team's storage for longer.
