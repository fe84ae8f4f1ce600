# `lab credentials` accepted one token for two teams

**Found by** an independent test of the operator's tools.

**Symptom.** After one team's client file was restored under another's name, its token read the other team's runs.

**Cause.** The later team replaced the earlier one in the map of token digests.

**Fix.** The command refuses, and leaves the valid tokens as they were.

**Test.** `CredentialGeneratorTest.shouldRefuseOneTokenForTwoTeams`.
