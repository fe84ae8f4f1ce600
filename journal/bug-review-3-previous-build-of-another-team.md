# REVIEW-3: another team's defective previous build failed a correct build

**Found by** a second reader of the judge's changes, by reading.

**How it showed.** A defect of the previous build fails a run with `--upgrade-from`, and the run is filed under the new build's digest. Since OPERATOR-5, any team's failure counts. So a team could make another team's public release `fail` for ever, by a run that the owner cannot see.

**Cause.** `TeamRuns` took every failure for a fact about one build. That of an upgrade is a fact about two.

**Fix.** A run with a previous build counts only for the teams that can see it. The profile is the other input that a team chooses. Its `redeliverySlack` can fail only a build that resends after its own declared horizon, so that failure still counts.

**Test.** `TeamRunsTest.shouldCountTheFailureOfAnotherTeamUnlessItsRunHadAPreviousBuild`, which now selects the failures from the runs itself. **Cost.** None.
