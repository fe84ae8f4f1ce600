# DOC-36: a second verdict after a restore of the first shard and of the signer

**Found by** a review of the receipts' design. It is not fixed, because no fix keeps the lab's other promises.

**How it shows.** The first shard and the disk of the coordinator that signed a verdict are restored to before that verdict, and each other node with its receipt is down. The lab then judges the run again.

**Why it cannot be fixed.** Take two histories. In the first, the lab loses power while the run is in progress, and one agent never returns. In the second, the run gets its verdict, the lab stops, that agent never returns,
and every other disk is restored to the moment of the first history's power loss. Each node that is up has the same bytes and receives the same messages in both. The lab must publish a verdict in the first, since it promises to survive the loss of an agent,
and so it publishes one in the second.

| Option | Result |
|---|---|
| Wait for every node after each restart of the first shard | One dead agent stops all running runs. It also fails if that agent's disk is restored too |
| More copies of each receipt | Each node that responds already gets one |
| Give the resumed run a new id | The first id then has no verdict in the first history |
| A counter outside the lab, such as a TPM or a public log | It would work, and is a new dependency |

If a node with the receipt returns, the lab finds the conflict, and a first verdict of `fail` counts against the build.

**Test.** `RollbackDetectorTest.limitRollbackOfEveryNodeGoesUndetected` asserts the behavior.
