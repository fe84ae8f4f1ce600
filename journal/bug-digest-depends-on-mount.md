# The build digest depended on the mount and the user

**Found by** an independent test of the fix that put executable bits into the digest. An agent with a `noexec` disk refused every build with an executable file, and
a coordinator with one gave such a build another digest than its team had.

**Cause.** `Files.isExecutable` asks whether this user may execute the file on this mount.

**Fix.** The digest and the archive read the owner's bit. **Test:** `BuildDigestTest.shouldDependOnTheOwnersBitAndNotOnTheRightToExecute`, which shows the bug as root.
