# BLOCK-7: a held AIO sync made a service unkillable

**Found** by a design review.

**Symptom.** A service with an AIO sync in flight survived SIGKILL until the release. In a PID namespace the disk server exited.

**Cause.** The server ended a held sync when its calling thread was killed. A kernel thread runs an AIO sync, and in a PID namespace its id is 0, whose `/proc` entry does not exist.

**Fix.** Each file handle is the id of the thread that opened the file. A kernel thread's sync ends when that process is killed. If the opener no longer exists, the sync is not held.

**Test.** `VolatileDisksTest.shouldHoldAnAioSyncAndLetItsProcessBeKilled`.

**Cost.** None.
