# A restore of a later shard raises no alert (L4; open)

**Found by** a reading of the receipts. It was not run on daemons.

**How it shows.** If all three disks of a shard other than the first are restored, the streams of the runs since the backup exist only on the disks that were taken out. A download of such a run's
evidence fails and names the stream, so no answer is wrong, and one newer disk refills its peers. But no metric and no command says so before, and the operator may discard that disk.

**Cause.** Complete streams are not archives, and nothing compares the finished runs with the shards' inventories.

**No fix was built.** Counting such runs in `effectcert_archives_under_replicated` would keep it above 0 for ever once the disks are gone, and so block every later replacement of a witness. It needs a
check of the seals against the inventories, and a way to accept the loss.

**Test.** `BundleStoreTest.knownIssueLostStreamsOfAFinishedRunRaiseNoMetric` is expected to fail.
