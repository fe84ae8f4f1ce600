# CLIENT-2: the replicated template did not start in a path with a space

**Found by** an independent test of the teams' tools.

**Symptom.** `run` was `blocked` as `engine-not-started`, and blamed the team's manifest.

**Cause.** `redis-member.sh` wrote the data directory unquoted into `redis.conf`.

**Fix.** The directory is an argument, which needs no quoting.

**Test.** `InitTest.shouldStartAReplicatedEngineInADirectoryWhosePathHasASpace`.
