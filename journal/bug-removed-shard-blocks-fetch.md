# OPS-2: a run whose shard was removed in mid-run could not be fetched

**Found by** an independent test of the operator's tools at 0.5.0.

**How it showed.** `fetch` got 409, `lab recover` listed nothing, and so the run could not be purged either.

**Cause.** The archive had the removed shard's streams whole, so nothing was lost. But `BundleStore` refused any run with more shards than the config, before it looked at which streams it needed.

**Fix.** It refuses only if it needs a stream of a missing shard. `lab recover` lists exactly those runs.

**Test.** `BundleStoreTest.shouldRestoreARunWhoseSecondShardWasRemovedBeforeItsVerdict`. **Cost.** None.
