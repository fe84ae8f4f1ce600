# The evidence of a run whose reports were lost could be neither fetched nor purged

**Found by** the independent tests of 0.4.0, as a lead.

**How it showed.** After `lab recover --accept-loss`, `fetch` wrote nothing, and `lab purge` asked for a fetched copy.

**Cause.** `fetch` stopped at the 410 for the reports, and `lab purge` verified a copy only by its certificate.

**Fix.** `fetch` writes whichever archive remains before it reports the loss. If the lab has no reports, `lab purge` checks the bundle's hashes, and the lab compares its digest with the verdict's.

**Test.** `LabRollbackTest.shouldFetchAndPurgeTheEvidenceOfARunWhoseReportsWereLost`.

**Cost.** `verify` cannot check such a copy, since it has no certificate.
