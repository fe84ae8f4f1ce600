# STAGE-8: no clock skew was staged on MongoDB

**Found** by an independent test of the clients.

**Symptom.** An engine on MongoDB whose leases use its hosts' clocks passed without `clockSkewTolerance`. Every clock experiment was "not covered".

**Cause.** Skews shared a cell with the jump of the wall clocks, so libfaketime was preloaded into the services too. `mongod` 8.3 then hangs before its first line of output,
with or without libc's allocator preloaded.

**Fix.** Skews have a cell kind of their own, in which only hosts load the library. Falling back to that after a failed start would have cost a whole `startTimeout`.
The jumps still need the services' clocks, so on MongoDB the certificate lists them as not covered.

**Test.** The variant `host-clock-lease-unshiftable-store`, whose store refuses to start with a preloaded library, is `blocked` as `undeclared-setting`.

**Cost.** One more cell in a run.
