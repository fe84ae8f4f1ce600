# OPERATOR-5: a build stayed certified for its team after another had seen it fail

**Found by** an independent test of the operator's tools, during the development of 0.6.0.

**How it showed.** A team's run passed, and the admin's run of the same digest failed. The build's record said `fail` to the admin, and `pass` to the team.

**Cause.** `TeamRuns` dropped the other teams' runs before it summarized the build.

**Fix.** Any failure counts for the build's outcome, and the failed run stays hidden. That tells a team one bit about another's work, and only for a build of which it has every byte.
Keeping a record for each team would let the lab call a build certified that it has proven broken. Undecided findings name their runs, so they stay with their team.

**Test.** `TeamRunsTest.shouldNotCertifyBuildThatFailedForAnotherTeam`. **Cost.** None.
