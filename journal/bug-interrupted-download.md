# An interrupted `submit --output` or `fetch` could not be repeated (N18, L9)

**Found by** an independent test of the command line, and by reading.

**How it showed.** The second command exited 64, "exists and is not an empty directory", for a directory that `ls` showed as empty.

**Cause.** The hidden marker was both the sign of an output directory and the guard against two commands, so it outlived its owner. `fetch` also moved the
reports into place before it downloaded the evidence.

**Fix.** The guard is a lock on the marker, which ends with the process, also on SIGKILL. Both archives are extracted in one hidden directory, which the next
command deletes, and are moved only when complete. A directory with any other entry is still refused.

**Test.** `OutputDirectoriesTest`. No cost.
