# A stopped cell could fail a correct engine

**Problem.** The repeats of a stopped cell counted like those of any sealed cell. But the stop first cancels the cell's threads, and then kills its processes. So it records no exit,
no release of a held message, no end of a period of rejections, and no stall that is still open. Each of these can be the excuse of a repeat. A reading of `ProcessCell.stopCell` showed it.
Two scripted histories then gave `fail`: a takeover during a hold that the stop interrupted, and one after the stop. No real run is known to have hit it.

**Options.**

| Option | Result |
|---|---|
| Judge a stopped cell like a lost one | Rejected without a trial. That rule needs a later workflow on each executor, so a true duplicate in the cell's last experiment would never count |
| Heal every action before the kill | Rejected without a trial. A healing can wait for the very process that failed |
| Record open stalls at the stop. Leave a repeat undecided only if it follows the stop, or a hold or rejection of the interrupted experiment | Chosen. The twins without a hold, with a later hold, and under `exactly-once` still fail (`SealedCellTest`) |

**Found with it.** A pause of an agent made a repeat undecided although it began after that repeat: in a cell if the effect was the last record before the pause, and in the main task if the
pause delayed a retry of the delivery. A stopped cell's missing effect was not listed.

**Wrong guesses.** The plans of a lost cell are not lost, since every cell records the initial plan, and a trace's experiments are recorded beside it. A full heap does not enter a cached judgment,
since it is an `Error`. `TruncatedTaskTest` loses a cell at each of its records, and found no wrong outcome and no difference between cached and fresh judgments.
