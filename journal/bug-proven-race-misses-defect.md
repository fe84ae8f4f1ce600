# A proven race need not expose a defect

**Found by** a reading of the journal and the manual (J15, D8). Both cases were reproduced in `RacesTest`, and stay open. In both the executors did overlap at the claim point.

**No request names the step, and pool checks vary.** A broken loser that checks its pool and reads too late sends the same number of opaque requests as a correct one that reads and fails a conditional write. Under TLS the
two races look the same, so no rule can count one and not the other. For encoded keys without TLS, aligning on requests whose bytes no earlier race had was considered and not built: a nonce in a pool check would release the other racers'
reads early, which is worse than plain rounds. A run needs many races, and at the measured 38% for the narrowest, 24 independent ones all miss once in 100,000 runs. A skew that is the same in every race stays hidden.

**A racer ignores its reply and reports late.** Its result follows the reply just as that of a slow, correct racer does. A longer hold would tell them apart only up to its length, and it must stay far below the winner's lease.

**Tests.** `knownIssueProvenRaceMissesReadThenWriteIfNoRequestNamesTheStep`, `knownIssueRacerThatIgnoresItsReplyAndReportsLateIsCounted`.
