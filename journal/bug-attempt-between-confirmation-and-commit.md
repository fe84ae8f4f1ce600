# An attempt just before the seal restarts no quiet window (open)

**Found by** the audit, with a variant that aims a duplicate at the seal. An attempt that reaches another agent between its confirmation and its commit, 5 to 12 ms, does not abort agent 0's commit.

**Today** it is stored and judged, and the run is `fail` or `runner_blocked`. It never passes, and no correct engine meets it, since it follows a silence of twice `redeliveryHorizon`.

| Option | Why it was rejected |
|---|---|
| Hold requests from the confirmation on, and answer 410 after a commit | The cut is exact, but the duplicate that fails today would pass |
| Let the late agent accrue a new window alone | Agent 0 answers 410 meanwhile, so a pass would rest on a window that covers only some hosts |
| More rounds of confirmation | The last one leaves the same gap |
| Reopen agent 0 | Its 410s and closed streams cannot be taken back |

Two agents cannot close at one instant, so an attempt in between is either refused or follows the decision. These options were reasoned through, and none was built.

**Test.** `SealProtocolTest.knownIssueAttemptBetweenConfirmationAndDecisionRestartsNoQuietWindow`.
