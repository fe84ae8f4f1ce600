# A pass under older rules still certified a build

**Found by** a reading of the lab's code against the changelog, which tells operators to withdraw such passes and gives them no means.

**Cause.** A run's record did not hold the rules that judged it. Only a run that was unfinished at the upgrade was judged again.

**Fix.** A completion holds `rulesVersion`, and only a pass under today's rules certifies. A record of an earlier release has none. Older failures still count.

At first, a run that spanned the upgrade certified its build if today's judge confirmed its verdict. An independent test of upgrades pointed out, from the code, that the judge cannot miss an
experiment that the earlier version never planned. Such a certifying pass is now rerun. That case was shown in a unit test only.

**Not chosen.** Judging stored runs again: their evidence may be purged, and lacks the experiments that a newer version adds.

**Tests.** `TeamRunsTest.shouldNotCertifyBuildForPassThatAnEarlierReleaseStored` and `OutdatedVerdictsTest`.

**Cost.** After an upgrade that changes the rules, each build must be submitted again to be `certified`. The run record has format 4, and 2 and 3 still open.
