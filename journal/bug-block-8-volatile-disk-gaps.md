# BLOCK-8: the volatile disk differed from ext4 before the loss of power

**Found** by a design review.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Writes to a mapping from before the experiment were lost | The sync before an experiment did not fetch the kernel's dirty pages | It is now the same operation as `syncfs` | `VolatileDisksTest.shouldKeepWritesToAMappingFromBeforeTheExperiment` |
| Truncating a sparse file of 256 MiB took 0.6 s and 256 MiB | Holes were copied to the undo file | The disk knows which blocks were written | `VolatileContentTest` |
| `RENAME_EXCHANGE`, `FALLOC_FL_ZERO_RANGE` and punched holes were refused | Not implemented | Implemented, and undone by a loss of power | `VolatileDisksTest.shouldBehaveLikeTheRealFileSystem`, which compares them with the machine's file system |

**Cost.** The kernel discards its cached pages of open files before each experiment with a loss of power.
