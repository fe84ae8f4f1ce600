# A proven race need not expose a defect (J15 to J17, D7, D8)

**Found by** a reading of the journal and the manual, and reproduced in `RacesTest`.

| Symptom | Cause | Fix | Test in `RacesTest` |
|---|---|---|---|
| If no request names the step and pool checks vary, 62% of the races exposed a read-then-write claim, and none if the skew was fixed | Rounds aligned racers only on names | `ClaimSizes` learns from each winner how many requests follow one of a given size. A round releases only the racers that are furthest behind, for up to `serviceTimeout` | `shouldAlignRacersByRequestSizeIfNoRequestNamesTheStep` |
| A stale read was missed if it was a claim's third request | Followers were held at their first or second reply | A third of the staggered races have the greatest width, and hold each follower one reply later. A follower that has already written replaces the leader | `shouldExposeAStaleReadThatIsTheThirdRequestOfAClaim` |
| One stall could hide `stale-read` from `quick` | It had each order once | It has each twice. Quartz's default locking now shows in four staggered races instead of two | |

Aligning on requests whose bytes no earlier race had was rejected: under TLS all are new. Counting only races whose sizes agree was too: ids of different lengths would block correct engines.

**Cost.** Six more races in `quick` and `thorough`. Every profile has other schedules under the same seeds; stored runs keep theirs.

**Open.**

- The first race has no sizes, and a pool check may have the size of the claim's request. A broken loser that checks its pool and reads too late then leaves the records of a correct one that reads and
  fails a conditional write: `knownIssueProvenRaceMissesReadThenWriteIfOpaqueRequestsHaveEqualSizes`. The staggered races do not depend on sizes.
- Stalls in both races of an order still hide a stale read from `quick`. A longer wait would end the leader's lease if a follower holds a lock.
- A racer that ignores its reply and reports late is counted: `knownIssueRacerThatIgnoresItsReplyAndReportsLateIsCounted`. No fix is complete, since one that waits for the reply and then discards it
  sends the same bytes at the same times as a correct one. If it claims optimistically, several racers win and the run fails. It passes only if its real claim crosses no proxied link, which the contract forbids.
