# Two builds that ran differently shared one digest

**Found by** a reading of the lab's code. Making a file executable left `buildDigest` unchanged, so a pass of one build certified the other.

**Fix.** The digest covers the list of executable files, unless that is empty. An agent also accepts the earlier digest for a stored build, so queued runs survive the upgrade.

**Test.** `BuildDigestTest.shouldChangeWithExecutableBit`.

**Cost.** A build with an executable file has a new digest, so its runs from before the upgrade, failures included, are listed under the old one.
