# `lab purge` compared logs only by size (L5)

**Found by** reading. A log that was damaged in place passed the check, and the lab then deleted the only intact copy.

**Cause.** The certificate does not cover the logs, and the API lists only their sizes.

**Fix.** `lab purge` downloads the run's reports and compares each log's bytes. A checksum in the listing would have changed the API.

**Test.** `LabApiTest` overwrites one log with zeros, and expects a refusal. **Cost:** one more download of the reports and logs.
