# STAGE-4 and DOC-18: the services crashed before the engine could confirm a write

**Found by** the design review, with a store that syncs in the background. The release check had seen `asynchronous-commit` pass 3 of 5 replays.

**Symptom.** The experiment with held syncs landed, but the crash came 310 ms after the hold, before the workflow was complete.

**Cause.** `CrashSyncingServices` took any held sync for a sign that the engine waits, and crashed it a settle time later, to end no lease. A background sync is held at once too.

**Fix.** The hold lasts until the completion, or for `recoveryDeadline`, and `HoldPremise` checks that. Since it can now outlast a lease, the judge counts it as a hold of every host. No hold excuses a repeat after the completion.
A store that commits periodically, and blocks while it does, can still stop before the completion by chance. So the experiment runs three times.

Crashing as soon as a host's request had waited for a while would have been faster. But on a busy lab that wait is a threshold which a slow engine meets too.

**Test.** `CrashSyncingServicesTest`, `PremiseTest.shouldNeedTheCompletionWhileTheSyncsAreHeld`, `SyncHoldTest`, and the variants `background-sync`, `unsynced-log` and `synced-log`.

**Cost.** Two more experiments. For a correct store, each of the three lasts `recoveryDeadline`.
