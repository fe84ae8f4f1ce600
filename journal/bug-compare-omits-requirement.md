# `compare` omitted a requirement that one verdict lacks

**Found by** a review of the code.

**How it showed.** Against a verdict of an earlier release, a newer requirement was not listed, even if it was the only one that failed.

**Cause.** Only the rows of both verdicts were compared.

**Fix.** A missing row is compared as `absent`, as on the lab page.

**Test.** `RunComparisonTest.shouldListARequirementThatOneVerdictLacks`.
