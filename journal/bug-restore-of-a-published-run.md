# A restore of a run that was published but not finished

**Found by** an independent test of backup and restore.

**How it showed.** If the run had been purged since, it retried for ever after `--accept-loss`, and held its agent. If not, `lab recover` found nothing, and the lab finished the run again without its logs.

**Cause.** Finishing had no receipt, and the restored record matched that of the publication.

**Fix.** It has one, `finished`. Accepting its loss ends the run with its outcome and without its files, as for a lost publication.

**Not chosen.** Writing the reports again from the backup's evidence. The certificate covers `report.html`, which can quote the lost logs, so the run could get a second, different certificate.

**Test.** `RollbackDetectorTest.shouldListAndEndARunThatTheBackupHoldsAsPublished`.

**Cost.** One more file on each node for each run. Such a restore now stops the lab until the operator decides.
