# A restore of all registry disks

## Problem

Copy the first shard's three disks in mid-run, wait for the `pass`, and restore the copies. The registry then holds a running run
that its agents have released, so the lab aborted it and signed `runner_blocked`. Both certificates verified. The members'
[recovery guard](registry-stale-disks.md) compares them only with each other, so it cannot see this.

## Options

Only the last was built; the others were rejected by reasoning.

- **A high-water mark of the epoch on the other nodes.** The verdict is usually published in the epoch of the backup, and a
  restored registry passes any counter again while the mark's holders are down. A mark also does not say which runs were
  published, so recovery would have to discard every unfinished run, and a lost `fail` would vanish from its build's history.
- **Refusing a run that an agent has released.** The agent forgets that when it restarts.
- **Receipts on a majority of the other nodes.** That would rule out a second verdict while any minority is down. But `lab up` has two
  such nodes, so a run whose agent died could never get its `runner_blocked`.
- **Restoring from receipts without stopping.** The lab would then write to the older disks, and the newer ones, if they turn up,
  could no longer be put back without another loss. Only the operator knows whether they exist.
- **Chosen: receipts on every other node that responds, and at least one.** A receipt is a fact that never reverts (queued,
  cancelled, published), with the run's record. It is written after the registry's commit, so one that the registry lacks is
  proof, with no comparison of versions across diverged histories. The lab compares at the start of an epoch, before each
  publication, before each signature, and every 30 s.

Receipts do not hold the signed files. Those would be of little use without the evidence, part of which was on the restored disks.

## What failed

- **A deposed coordinator sees its successor's receipts as a rollback.** Found by reading. It now renews its epoch after the
  listing, and only a success counts.
- **A restore within `outageTimeout` ended no epoch.** Found by reading: renewals retry and then succeed, so the coordinator went on with
  a memory that the registry no longer matched. A renewal count that does not rise now ends the epoch.
- **Receipts had no checksum.** Noticed from the audit's corruption of every file. A flipped bit could have restored a wrong record.
