# Why the stage `reporting` took 40 to 90 s

**Problem.** After the verdict of `thorough` on 32 cores, `reporting` took 42 s for DBOS (about 230 cells, 305 explained repeats) and up to 87 s for db-scheduler (311 cells, 1,131 repeats), on one core.

**The wrong guess** was that the report rescans the evidence for each explained repeat. It draws at most 16 histories. The modification times in the output of a DBOS run with 30 cells showed the order:
`report.html` was written 1.2 s after the verdict, and the first log of a task 7.2 s after that. The time grows with the cells, at 0.18 to 0.28 s each.

**Cause.** The cells of a run share one workspace on an agent, and the last cell to close deleted the data directories of all on one thread. The agent lists the logs only once its stopped tasks have closed.
In a run with 9 cells, all nine thread dumps of the agent over 3.5 s were in `RunDirectory.deleteData`, and the last four had the listing waiting for it. A PostgreSQL cluster has 1,292 entries and 46 MB.

## Options

| Option | Result |
|---|---|
| Another API. Twelve clusters, one run each on a loaded machine | Commons IO took 6.5 s (2.0 processor seconds), `SecureDirectoryStream` 4.6 s (1.6) and `rm -rf` 3.8 s. That is no order of magnitude |
| Commons IO on six threads, in the same trial | 1.5 s (1.8). **Chosen**, with a thread for every second processor, since the judge and other runs work at the same time |
| List the logs without waiting for the deletion | Not built. A local run would wait for it at its end instead |
| Delete each cell's data when the cell ends | Not built. The sandbox is then still open, so the deletion must withstand a process that replaces a directory with a link, and its writes could stall other cells |

The last option would also keep the data of ended cells from counting toward `isolation.dataMib`, whose default grows only with the concurrent cells. That is a [known issue](../docs/known-issues.md#in-a-lab).
Not counting that data, or raising the limit with each cell, would let one build fill an agent's disk.

The deletion is bound by the processors. With 1, 3, 6 and 16 processes on six cores, 16 clusters took 0.58 to 0.62 processor seconds in all, and the processes were blocked for 0.1 to 0.2 s.
So the limit for the two runs above is their time divided by 16 threads: 3 and 5 s. This file system is ext4 without a journal; one with a journal may scale worse.

## Result

`deleteData` on 16 clusters that had been written back, with six cores and thus three threads, alternately:

| Machine | Before, s | After, s |
|---|---|---|
| Load average 120 to 160 on 32 cores | 3.89, 2.09, 2.14 | 2.79, 1.59, 1.63 |
| Load average about 100 | 2.66, 2.20, 1.11 | 1.47, 1.37, 0.58 |

A DBOS run with 17 cells then had its logs 0.1 s after its report, against 1.8 s with 9 cells before. Neither 32 cores nor `thorough` were measured.
