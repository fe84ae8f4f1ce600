# No first leader on slow disks (L14), and a candidate that stopped (J49)

**Found by** a CI run in which three cases of `RegistryFaultTest` timed out, and a reading of the journal. That run's logs were not available, so
it is an inference that the cause below was its cause.

**How it showed.** I ran the class on 4 cores of a loaded machine.

| Build | Conditions | Cases that timed out |
|---|---|---|
| 0.3.0 | 10 at once | 0 of 16 |
| 0.3.0 | 16 at once, each fsync delayed by 0 to 400 ms | 1 of 16 |
| With [the slow leader's fix](bug-slow-registry-leader.md) | The same, with `RegistryRestoreTest`, without the snapshot case | 2 of 21 |
| With this fix | The same | 0 of 23 |

So processor starvation and the slow leader, my first two guesses, were not it. Each failure was the first command to a new cluster. One member had reached term 26 to 31, with
the others' votes, although its log said that its election timeout was 2.4 to 6.4 s.

**Cause.** Ratis uses separate settings, here 50 to 600 ms, until a member first becomes a follower again or sees a leader. The adaptive timeout did not change those. The first
candidate is never rejected, so it kept them, and each vote arrived after it had begun the next term. Its requests kept the others from becoming candidates. A lab that starts
on slow disks has the same fault.

**Fix.** `ElectionTimeouts` raises those settings too.

**Test.** `ElectionTimeoutsTest.shouldRaiseTheTimeoutOfAServerThatHasHadNoElection`. A test that restarted three processes with delayed calls passed without the fix, since the guard
rejects the first candidate there, and was dropped.

## The candidate that stopped

If Ratis cannot create `raft-meta.tmp`, its election thread ends and the member stays a candidate, also once the disk works again. With all three in that state there was no leader
for ever. A member now creates that file before each pre-vote, and a failure only fails the pre-vote. A restart of the member was rejected, because it needs both peers. The file can still
become unwritable between the two steps. `RegistryFaultTest.shouldElectLeaderOnceTheTermFilesCanBeCreatedAgain` timed out without the fix.

J49's other two points showed no failure. A failed flush ends the server, and its permit with it; that still has no test of its own. Two tests fail if an upgrade of Ratis breaks the reflection.

**Cost.** One `open` for each pre-vote.
