# A removed team's token became valid when its name was added again

**Found by** an independent test of credentials and team changes.

**Cause.** A removal left `clients/TEAM.yaml` in place, and `lab credentials` keeps the token of an existing file.

**Fix.** The removal renames that file to `TEAM.yaml.revoked`. It is not deleted, so a removal by mistake can be undone.

**Test.** `CredentialGeneratorTest.shouldKeepTheTokenOfARemovedTeamInvalidWhenItsNameReturns`.

The first fix took the former teams from `token-digests.json`. A test of it showed that a damaged file then stopped the command, and that teams removed by an earlier
release were missed. The command now lists `clients/`.
