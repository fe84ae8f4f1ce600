# Archive deletions: no fence, and none after a refused copy (J31, L11)

**Found by** readings of the journal and of `ArchiveStore`. Both were reproduced by unit tests.

| Bug | Cause | Fix | Test in `ArchiveStoreTest` |
|---|---|---|---|
| A deletion reached a disk that was restored after the registry had confirmed it | Nothing tied the deletion to the process that was running at the time | The coordinator reads the node's instance id before the registry, and the node refuses another id | `shouldNotDeleteFromReplicasThatRestartedAfterThePurgeWasConfirmed` |
| A full witness never freed space | Copies and deletions shared one loop, which the first refused copy ended | Deletions come first, and copies follow in random order | `shouldDeletePurgedArchivesOfAReplicaThatRefusesCopies` |

An epoch as the fence was rejected, because a restore lowers it. **Cost:** one more call for each node and pass, and a new version of the deletion's path.
