# DOC-37: a lost agent costs the whole main task, and its logs

**Found by** a review of the limits. It is not fixed. No verdict depends on either part, since the judge reads no log and the evidence is on the witnesses.

**The main task.** No fix is possible. P3 needs each host of a deployment to live through a quiet window, and the lost agent's hosts never did. A late duplicate that they held in memory is gone, so the work that they touched proves nothing.
The other hosts share their store and their races. Only a new deployment can give that coverage.

**The logs.** An agent that restarts keeps them, so they are lost only with the machine or its disk. The last lines of a running task cannot be saved, unless each write of the engine waits for another machine, which would change its timing.

The logs of sealed tasks could be. The options were worked out, and none was built:

| Option | Why not yet |
|---|---|
| Copy them to the coordinator at each seal | The agent serves a confined run's logs only after killing its sandbox, so that no file becomes a link while it is read. A run's cells on one agent share that sandbox |
| Archive each task's logs on the first shard | The same, and thousands of archives for each run, on the disks that evidence needs |

Both need a sandbox for each cell, or a reader that resolves no link. The run's warnings and `logs/missing-logs.txt` name the agent whose logs are missing.
