# An audit that shares nothing with the product

The product's tests use its own codec, judge and assumptions, so a mistake in one of those passes them. The audit in
`audit/` was written from the docs and `--help` alone. The sources were opened only after it was committed, to find the
two lines that the mutants change.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where hosts log | A socket to a recorder outside the sandbox | The log directory, which is lost with an agent's disk, exactly when the records matter |
| Partitions without root | A network namespace for each node, inside a user namespace. That also exercises TLS | Proxies, which would need a different config file for each node |
| How to see an ack from one replica | Acks while no shard has a majority; and destroying all that only one replica holds | Single kills, after which the writer or a peer still has a copy |
| How to see an early seal | The client's clock, the seal's record, and a duplicate at 80% of the window | The verdict's `quietWindowMs`, which is the product's own claim |

Only the chosen options were built. The bundle reader, written from `docs/bundle-format.md`, needed no correction.

## Results

Single-machine audits ran as a non-root user on 8-core virtual machines, in 280 to 514 s. The others used 10 virtual
machines on a tunnelled network, with 12 faults that included a one-way partition and a power loss of all witness machines.

| Commit | Machines | Seeds | Runs | Acknowledged attempts | Result |
|---|---|---|---|---|---|
| 0d875e4 | 1 | 1 to 5, 7, 8 | 112 | 590,987 | Seed 5 failed with finding 2; the others were clean |
| 0d875e4 | 10 | 100 to 102, 200 to 202 | 41 | 250,322 | Clean records, but only after a manual recovery from finding 1 |
| f4c97c2 | 1 | 10 to 18 | 154 | 737,793 | Clean |
| 4b96090 | 10 | The same seeds and faults | 40 | 259,918 | Clean, with no intervention |
| 117f950 | 1 | 5, 6 | 32 | 172,184 | Clean, with both fixes |
| 31b774c | 1 | 1 to 3 | 46 | 239,625 | Clean |

No audit of an unmodified build found a lost ack, a wrong outcome or a changed verdict.

1. **An empty `format` file stopped the lab.** An old data directory was restored without `sync`, and the node served as
   `current` for two minutes. After the power loss its `format` was empty and it refused to start, so its restarted peers stayed
   `stale` until that disk was erased. A node now fsyncs the file at every start. With the same faults, all six nodes were
   `current` within 14 s.
2. **The documented wait for a replaced disk never ended.** It compared the nodes' archive counts. One reports archive was
   stored as its coordinator was cut off, and the registry never named it, so repair skipped it and the counts stayed at 44, 44
   and 43. Repair now copies such archives, and the docs name a gauge. The audit waits for both conditions.

## Mutants

Each ran once, with seed 1.

| Patch | Violations | Checks that fired |
|---|---|---|
| `ack-after-one-replica` | 8 | `check_ack_needs_majority`: 5,962 acks without a majority. `check_acked_attempts_stored`: 3,765 acks lost |
| `seal-early` | 12 | `check_recorded_quiet_window`. `check_expected_outcome`: three runs with a late duplicate passed |

The second mutant exposed a weak check. `check_quiet_window` bounded the seal by the time of publication, and that
came late enough to hide a window of 5 s in place of 10 s. It now uses the first status that shows `judging`. On the same
records it then fired 8 times, and the total rose to 21.

## A second reading of the docs

The promises were listed again, page by page, and compared with the checks.

| Page | Already checked | Added | Still not audited |
|---|---|---|---|
| Witness | Majority before ack; kills, pauses, partitions, old and empty disks | Full and corrupt disks; repair in place; tombstones against an old disk | Power loss, slow disks, the scrub of a running node, size limits |
| Gateway, contract | Acked attempts stored once; retries are not effects; the quiet window | Attempts between prepare and commit, and between two agents' commits; 410 leaves no record | Invalid requests, pipelining, half-close, delay records |
| Verdicts | `exactly-once` repeats; proven races; incomplete evidence | `effectively-once`, `at-most-once`, lost effects, unstable logical ids, the count of repeats | Shared ids, resend limits, parallel branches, fault hits |
| Races, faults, profiles | Overlap; a seed's schedule; weak profiles do not certify | | Catch rate; faults as the hosts see them |
| Registry | Write-once verdicts; deposed coordinators | A corrupt log; a full disk | Two corrupt members |
| Lab, lab API | One run for each key; reruns; takeover; unchanged downloads | Cancellation, team isolation, refusals, purge, vanished files, `progress.outcome` | Fairness, one team a machine, storage and queue limits, hostile archives, full agent or coordinator disks |
| Reports, bundle | Signature, digests, hash chains | `verify` of intact and damaged copies | HTML, JUnit XML, `explain`, `export` |
| Isolation | | Hidden credentials, a read-only build, capabilities, environment, `threads` | The other limits |
| Command line, manifest, web page | | | All |

| Question | Chosen | Not chosen |
|---|---|---|
| How to hit a seal of about 30 ms | A 1 s window, and attempts at growing offsets after it. Each ack restarts the window, so one run gives many trials. In the first run, at least 5 attempts came 4 to 14 ms after a prepare's canary. In the first lab that finished such a run, a duplicate came between two agents' commits, and was reported | One attempt a run, which mostly misses. Delaying the coordinator with netem, which the kernel lacked |
| A full disk without root | One node of each shard on a tmpfs that is shrunk to its usage | All nodes on tmpfs, which removes fsync from every ack. `RLIMIT_FSIZE`, which gives another error |
| When to purge | After round 2 | At its start. The old disk took 64 s to recover, so the outages began after the last run had ended, and no check noticed. `check_history_not_vacuous` now does |
| Which runs to `verify` | One of each outcome | All: 7 s of processor time each |

These audits ran on 8 cores of a 32-core machine at load averages of 60 to 300, and found two faults.

3. **Corrupt archives counted as replicated.** The scrub read one archive every 30 s, whatever its size, while the gauge that
   operators wait for was 0. A node now verifies its archives when it starts, and an unverified copy counts as missing.
4. **An agent's backlog was blamed on the engine.** Honest engines ended `blocked`, "the engine had stopped making progress".
   The first guess was that the hosts were starved. Their own records showed otherwise: an attempt on a new connection waited
   24 s, while the longest `AgentStalled` was 0.9 s. The gateway accepted one connection in each iteration of its event loop, and
   the agent's other loops had no stall probe.

With both fixes, at 6b939ee, seed 1 gave 28 runs and 95,722 acknowledged attempts in 795 s and 59 processor-minutes. No run was
wrongly `blocked`. The audit still exited 1, because two runs of round 1 were `runner_blocked` while their agents stalled for up to
7 s; both reruns had the expected outcome. The cause was [tunnel handshakes](tunnel-handshakes.md). At e95b1d8, seed 1 exited 0,
with 26 runs and 94,847 acknowledged attempts in 519 s and 46 processor-minutes. Its 8 cores had less other work than before.
Seed 2 exited 0 at d8d10b6, with 28 runs in 513 s. The extended audit has not run against the mutants.

Two new checks were wrong. One took `findingCount` for the number of repeats, although it also counts findings of other
reasons. One required `progress.outcome` during a takeover, although the docs promise it only in the stage `reporting`.

## Several machines, after the new writer and publication

The witness writer, the registry's durability and publication had all changed since the last power loss. These tests used the
release archive on virtual machines, with TLS and the sandbox. The daemons ran as root, with the units' JVM options but without
systemd. A power loss drops unsynced writes, and tears no 4 KiB block.

**Full-size runs**, on 23 machines and a client. [Lab](../docs/lab.md#measured-behaviour) has the method and the second row's figures.

| Commit | Runs with the expected outcome | Reruns | Acks compared | Lost | Runs fetched unchanged at the end |
|---|---|---|---|---|---|
| eda9973 | 14 of 14 | 0 | 18,346,073 | 0 | 14 |
| d4c6528, with BoringSSL | 11 of 11 | 0 | 12,314,596 | 0 | 11 |

- The first series had 15 faults of one witness machine, and four power losses of all six. One of those came a second after a run
  finished, while two others were archiving their logs. A witness machine was also destroyed during a load; its replacement
  copied 5.5 GiB in 71 s.
- All seven runs whose agents were partitioned from each other for 10 s passed. A partition in the races cost 1 and 3 of 1,100 proofs.
- After a power loss of all witness machines, a coordinator was active again within 12 to 15 s in the first series.
- A takeover restarts the drain deadline: `endless-redelivery` spent 482 s in `quiet`, against 305 s without one.

**The audit**, on 12 machines and a client, with the limits of `audit/run`: `submit --seed 300 --rounds 3` and 30 faults. The first 16
hit one witness node of each shard and the coordinators. The others hit agents and witness majorities. After the last, a power loss of
all 12 machines, every run was downloaded again.

| Commit | Runs | `runner_blocked` | Acknowledged attempts | Violations, checker 1b7fda5 | Violations, checker fe25476 |
|---|---|---|---|---|---|
| 8f364ed | 61 | 13 | 162,192 | 4, in two runs | 0 |
| ed7cb60 | 62 | 15 | 172,862 | 2, in one run | 0 |

Of the 15, four were cancelled, ten had a fault of an agent, and one lost the witness majority. One submission was hit in all three
attempts. A trial of these commands on loopback, at 57df6be with 21 runs and 5 faults, was clean under that commit's checker.

5. **The docs misstated the seal.** They said that any attempt before agent 0's commit aborts it. By the clock markers, one reached
   agent 1 between 5 and 12 ms before that commit, and did not. The checker also expected the reason `quiet-not-observed` for a late
   attempt, where the product gives `harness-failed`. All three runs were `seal-duplicate` on two agents, and rightly failed. In two,
   agent 1 committed 33 and 57 ms after agent 0. No message can abort a decision that is taken before it arrives, and a 410 would hide
   the duplicate, so the product stayed. The docs now state the interval, and the check was rewritten from them after it had
   fired. It accepts an attempt between the end of every agent's window and agent 0's commit, which 1b7fda5 refused, and newly
   requires the matching `HarnessFailed` record.

Two procedural gaps showed too. An agent refuses to start before `/run/audit` exists, which the page now says. A missing
`public-key.pem` was reported as a violation in every run, and is now an error.

## One machine, after the new writer and publication

| Build | Commit, seed | Acknowledged attempts | Result |
|---|---|---|---|
| `ack-after-one-replica` | 86875ba, 1 | 105,483 | Exit 1: 7 violations of P1, and 1,983 acks lost |
| `seal-early` | 86875ba, 1 | 96,183 | Exit 1: 23 violations of P3, and 3 late duplicates that passed |
| Unmodified | ed7cb60, 3 | 89,392 | Exit 1: the late attempt above, in one run. The same records are clean under fe25476 |
| Unmodified, with the checker of fe25476 | 15adb32, 3 | 85,548 | Clean, with 63 faults |

A second reader accepted fe25476. A confirmation leaves no record, so the check cannot tell an attempt just before it from one just
after it. Neither may end in a pass.

## After scenario results and spares

| New promise | Audited by |
|---|---|
| A pass has staged every scenario | `check_pass_needs_every_scenario`. The names come from `effectcert plan`, because a verdict could omit one; `check_run_follows_printed_plan` compares the digests |
| A staged crash, pause or partition was confirmed | `check_staged_faults_landed` |
| `coverage.scenarios` counts the results | `check_scenario_counts` |
| Every attempt's payload is compared | The variant `altered-payload`, which alters only resends, and `check_altered_payload_blocks` |
| The drain deadline continues after a takeover | Not audited: no variant sends for ever |
| The new causes of an explained repeat | Only through the outcomes of the `effectively-once` variants |
| `verify` and `lab purge` accept a `not-judged` run | Not audited |

No variant leaves a scenario unstaged, so `scenario-not-staged` was not provoked. The new checks have fired only in unit tests.
Runs grew by 120 workflows and 500 steps, because the spares take theirs from the load.

| Commit | Machines | Seeds | Runs | Faults | Acknowledged attempts | Result |
|---|---|---|---|---|---|---|
| 60d4c5f | 1 | 21 | 27 | 70 | 96,738 | Clean |
| 60d4c5f | 1 | 23 | 26 | 61 | 90,192 | Exit 1: 3 violations in one run, finding 6 |
| e4a37a1 | 1 | 31 | 29 | 70 | 116,947 | Clean, in 519 s and 49 processor-minutes |
| e4a37a1 | 12 and a client | 400 to 402 | 62 | 26 | 190,200 | Clean, in 564 s |

On several machines, agents had 4 cores and the others 2. The first 14 faults hit one witness node of each shard and the coordinators,
and the others hit agents and witness majorities. All 12 machines lost power once with runs in progress, and once at the end. All 62
runs then downloaded unchanged, except the purged evidence and logs of one. Of the 12 `runner_blocked` runs, three were cancelled, eight
had a fault of an agent, and one was `harness-stalled`. One submission was hit in all three attempts.

Spares were needed there. Without the aborted runs, these tries were not staged: 8 of 88 of `successor-crash`, 3 of 47 of
`service-restart`, and 1 of 15 of `stale-owner` on two agents. Every other try was.

6. **The checker required a quiet window after a resource limit.** The hosts of an `excess-threads` run delivered 24 effects in the
   0.13 s before their threads were counted, and each agent sealed about 0.35 s after its last one. The outcome was `blocked`, as
   expected. An aborted run needs no window, and the run's status had an `abortCause`, but no page said that a limit aborts the run.
   [Isolation](../docs/isolation.md#limits) now does. The check was changed after it had fired, at 625703e, which a second reader
   accepted: it exempts a run that has a `LimitExceeded` record and did not pass.

Both mutants ran again after that change, on e4a37a1 with seed 1, and exited 1. `seal-early` gave 22 violations of P3, and one late
duplicate passed. `ack-after-one-replica` gave 7 violations of P1, and lost 1,952 acks.

## After the ownership model and the stored schedule

| New promise | Audited by |
|---|---|
| A scenario that was inapplicable twice does not block | `check_pass_needs_every_scenario`. It counts only a partition, lost reply or withheld ack that started, never landed and ended as `not-confirmed`. The audit's engine waits for acks, so a crash or pause is never waived |
| Every staged fault landed | `check_staged_faults_landed`, now for every kind, and for the successor's crash |
| `coverage.scenarios` counts inapplicable runs | `check_scenario_counts` |
| Verdict and certificate have `rulesVersion` | `check_rules_version`, `check_certificate` |
| `schedule.json` has the verdict's `scheduleDigest` | `check_stored_schedule` |
| Which loss explains a repeat; `stepTimeout`; format 1 | Not audited, except through the outcomes of the `effectively-once` variants |

At ec80c40, seed 1 was clean at the first try: 28 runs, 73 faults and 110,624 acknowledged attempts, in 443 s and 55
processor-minutes on a shared 32-core machine. No scenario was inapplicable, so the waiver has run only in unit tests. The mutants
were not run again.

## With cells and a rollback

Two seeds ran on 8 cores each, twice.

- At first both blocked the correct engine, because required experiments never reached a request of 205 bytes. The first guesses were the
  padding of the long workflow id and a race with the gate; five local replays all landed. The proxy's read buffer had shrunk during the
  gate's hold, and split the request.
- After that fix one seed was clean. In the other, a deposed coordinator never became a standby after a partition of 6 s, and the audit ended
  after round 1 with every outcome as expected. The log shows that its workers and monitors had ended. No thread dump was taken. The only
  unbounded wait that reading found after them is the closing of an HTTP client, which now has a timeout. That cause is not confirmed.

Eight further seeds were clean on three commits. At b7cda31, seeds 418 and 420 were clean, and seed 416 failed `check_no_timeouts`. The three had
95 runs, 349 faults and 344,860 acknowledged attempts, with no wrong verdict and no lost attempt. Both mutants were caught at cef02be.

In seed 416 the run's schedule archive was missing from the restored disks, so after `lab recover --accept-loss` the metric
`effectcert_archives_under_replicated` never reached 0. `ArchiveMaintenanceTest` reproduces the loss. The
registry was not the one that asked for the deletion: a coordinator outlived the restore, and its memory still held the run as finished.

| Option | Result |
|---|---|
| Compare receipts before deleting, the first idea | Not built. The coordinator compares them with that same memory, so it would find nothing |
| Require a rising renewal count before deleting | Not built. It misses a backup that was taken after the last renewal |
| Chosen: read the purge or expiry from the registry just before each deletion | The test passes. It costs one read for each deleted copy |

A run with lost results now requires no archive, since a backup can also lack one. That also covers a restore between the read and the deletion
of a schedule.

The client's hang is now reproduced too, although not shown to be what the audit met. Vert.x closes a failed call's connection only after
flushing it, and then ignores the client's own, forcible shutdown. Against a peer that reads nothing, `JsonClientTest` did not end within
60 s without the timeout.

## A doubt on a lost agent

Seed 501 was clean at `45acfc0`. Seed 502 at `7ed193e` was not: `check_expected_outcome` and `check_seed_fixes_outcome` fired on one of 38 runs. A correct
`effectively-once` engine repeated a step in a cell while that cell's agent stalled for 4.1 s, and the agent was later dropped. The run was `runner_blocked`, and
its rerun passed. No pass or failure was wrong, and no acknowledged attempt was lost.

The judge followed its rule that an undetermined repeat never passes, and the audit expects that losing such an agent changes no outcome. Discarding
the doubt once the experiment has landed elsewhere would satisfy the audit, but would excuse more. Neither the judge nor the check was changed.
