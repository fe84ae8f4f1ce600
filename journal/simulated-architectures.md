# DOC-22: pools, members and pushing servers in the simulator

## Problem

The simulator had one store and a connection for each request, and each kind of history that was added to it had exposed errors of the judge.

## Design

`Architecture` adds four kinds of engine: pooled connections, three members in front of one table, pushed steps with leases, and pushed steps whose call stays open.
They date workflow ids as the proxy does, from the request, and have two more mutants.

| Option | Why not, or why |
|---|---|
| Draw the architecture from the seed | It changes the history of every seed that a test or a figure names |
| An option of the run, which draws no number for the old kind (chosen) | The old histories stay the same, so the counts before and after compare |

The members share one table, so isolation and lost replication are not simulated. Nor are lock services and store errors.

## What the first 8,000 seeds of each found

| Seed | History | Change |
|---|---|---|
| `OPEN_CALLS` 564 | A member is paused with a call open, and the traffic shows no ids. A correct engine failed | The judge: a doubt |
| `POOLED` 2036 | A stall of 0.75 s, too short for a record, preceded an attempt whose ack was withheld. The owner timed out 1.36 s after the record, of 2 s, and failed | The judge: an ungated attempt can have been sent a stall threshold earlier |
| `OPEN_CALLS` 1973 | A member served the host just after its pause, and so put in doubt an execution that had begun during it | The judge: only a later start can have waited for that member |
| `OPEN_CALLS` 5038 | A member pushed a step 20 ms after its pause, which then excused a violation | The oracle: a grant that the pause had kept back leaves the same records |

## Not fixed

DOC-4 stays: a pause or an isolation of a replica from which the owner only read permits a takeover. For a pause, the owner's waits would separate a read from a renewal, but they are noise, which must never
make a pass. An isolated primary answers its renewals, and so leaves the records of an isolated replica that answers reads. A record that a host sent nothing to a member during its fault would close part of the gap.

[Accuracy](../docs/accuracy.md#simulated-histories) has the figures.

On the old kind of engine, seeds 7,000,001 to 7,100,000 gave no wrong verdict before or after the stricter rules. Of the violations beside a fault, 19.0% now pass instead of 19.9%.
But 2,866 of 51,910 correct histories are blocked instead of 2,843, although the aim was no more.
