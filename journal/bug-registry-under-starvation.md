# The registry under processor starvation (J29)

**Found by** a reading of [the journal](registry-stale-disks.md), which recorded no writes at all with 20 busy loops.

**Attempt.** `StarvationBenchmark`, on one core of a machine at a load average of 75 to 100, with the two builds side by side. The second has
[one attempt for each member and a growing retry delay](bug-slow-registry-leader.md).

| Busy loops | 0.3.0: writes | 0.3.0: timeouts | Now: writes | Now: timeouts |
|---|---|---|---|---|
| 10 | 1,692 | 0 | 1,734 | 0 |
| 20 | 481, 504, 835 | 0 | 544, 553, 896 | 0 |
| 60 | 16, 41 | 89, 68 | 117, 131 | 24, 31 |

The collapse needed 60 loops here. The earlier client closed each late attempt's connection and appended its command again, which is work that a starved
member cannot afford; I did not measure the two changes apart.

**What remains.** At about 2 writes a second, 32 writers wait 16 s on average for their turn, against a timeout of 20 s, so some time out. Throughput now falls about in proportion to the processor time, and
no client can remove that. A timeout reports an unknown outcome, never a wrong one.

**Test.** `CommandSenderTest.shouldNotRepeatCommandWhileTheLeaderMayStillCommitIt`.

## The timeout of `RegistryFaultTest`

At a load average above 200 on 32 cores, `shouldStayLinearizableWhileMembersFailUnderLoad` saw fewer than 20 writes within 60 s of restarting all three members. The times of that run's files show where the minute went.
Time 0 is the last file change that is known to precede the restart.

| Time | Event |
|---|---|
| 27 to 30 s | The JVMs have started, and lock their storage |
| 44 s | The vote of the last term; no other leader wrote anything after the restart |
| 50 to 56 s | The members have applied the 1,461 entries of their logs |
| 62 s | 91 commands are in all three logs, and the test has ended |

So the registry was serving when the test gave up, and the cause is the speed of three cold JVMs, not a stuck election. With 14 busy loops on its 2 cores, all 21 cases passed, in 1,169 s.
Nothing was changed. The test's members start without the class cache that the launcher gives the daemons.
