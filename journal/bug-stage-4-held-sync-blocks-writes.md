# STAGE-4, the disk: a held sync blocked the writes of other threads

**Found** by a design review.

**Symptom.** A store that confirms a write and syncs it in the background passed. During the held sync it could not write either, so it confirmed nothing that the crash could lose.

**Cause.** The disk held a sync by not answering its FUSE request. The kernel keeps the inode's lock for that whole request, and `write` needs it. ext4 holds no such lock.

| Option | Assessment |
|---|---|
| Answer the sync, and let it have no effect | A lying disk. It would fail a correct store |
| Hold `fsync` with a seccomp notification, as `sync` is observed | Every `fsync` of the cell would pass the agent, and a signal can then fail it with `EINTR`, which ext4 never does. It misses `O_DSYNC` |
| Have the kernel restart the call | FUSE refuses `ERESTARTSYS` as an answer |
| **Stop the calling thread with `ptrace`, and then answer** | Chosen. The thread leaves the kernel's `fsync`, drops the lock, and stops before its call returns. At the release the sync takes effect, and the thread goes on |

That is sound only if nothing but the call's return reports the sync. With AIO and io_uring, another thread could read the completion of a sync that has had no effect.
So the thread must be in `fsync`, `fdatasync`, `msync` or a write. Any other sync stays unanswered as before, and so does one whose thread may not be traced. That can only miss a defect.

**Tests.** `VolatileDisksTest.shouldLetOtherThreadsWriteDuringAHeldSync`, for five ways of syncing. The variant `effectively-once-background-sync` fails under `held-syncs.json`, and `effectively-once` passes.

**Cost.** None.
