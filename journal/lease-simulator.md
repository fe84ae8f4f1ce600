# A simulator as the judge's oracle

## Problem

The judge's tests were histories that the judge's author thought of, and real runs give a few repeats a minute with no
known truth. The classifier that asked whether any fault overlaps a window passed all of its tests, and still passed
broken engines and failed a correct one.

## Design

`verdict/src/test/.../simulation` runs a lease engine and the harness as discrete events: a store, five hosts on two agents
with drifting clocks, the proxy, the gateway, health checks, and planned and unplanned faults. It was written from the rule
and the docs before the classifier was read. Half of the seeds draw a correct engine, and the rest one of 19 mutants.
All labels are the simulator's own.

```sh
scripts/mvn --projects verdict --also-make test -Dtest=LeaseSimulationTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dsimulation.count=100000 -Dsimulation.firstSeed=1    # -Dsimulation.print=SEED prints one history
```

| Option | Why not, or why |
|---|---|
| Label a history by its mutant | Half of the mutants' histories have no violation, and those must not fail either |
| Match repeats to true fault times | That is a second classifier, with the same guesses about what "could have" ended a lease |
| **Ask the store.** When a step is granted, was each earlier owner dead, failed, or past the lease that correct code would have kept? | Chosen. It reads no record and knows no mutant. It also counts a defect that coincides with a fault, which the rule's "could have" excuses, so only visible violations must be caught |

A violation is **visible** if one of five sufficient conditions holds in the records (`VisibleViolations`). Each counts any
confirmed incident near the step as a loss. The simulator checks itself: a correct engine with a violation, or a visible
violation that is not a true one, fails the test. Steps are compared one by one, so a right finding cannot hide a wrong one.

## Results

| Judge | Seeds | Correct engines failed | Histories with a wrong verdict | Visible violations that fail |
|---|---|---|---|---|
| Fault overlaps a window | 20,000 | 16 | 242 | 70% |
| Ownership model, as first written | 20,000 | 4 | 36 | 99% |
| With the changes below | 100,000 | 0 | 0 | 96% |

The share that fails fell because several changes turn a fail on doubt into `blocked`. Seeds 1 to 100,000 take 18
processor-minutes, much of it in the judge's fixed costs.

| Histories | Count | fail | blocked | pass |
|---|---|---|---|---|
| Correct engine | 52,709 | 0 | 13 (0.02%) | 52,696 |
| Of those, with a repeat | 20,045 | 0 | 11 (0.05%) | 20,034 |
| Of those, with an abandonment | 1,550 | 0 | 2 (0.13%) | 1,548 |
| Mutant without a violation | 27,899 | 0 | 7 | 27,892 |
| Visible violation, 60% of all | 11,669 | 11,184 | 485 | 0 |
| Other violation | 7,723 | 3,246 | 1,211 | 3,266 |

## Counterexamples

Each has a minimal form in `SimulatedCounterexamplesTest`. Seeds are those at the time; the generator has changed since.

| Seed | History | Got | Change |
|---|---|---|---|
| 4948 | A paused owner's open long poll claims its own expired step, and loses it again | fail | A pause defers no claim while a long poll is open |
| 3290 | A long poll claims a step during a pause, under a host lease that is about to expire | fail | The same |
| 88 | A workflow's lease is partly used when the next step begins, so the takeover comes early | fail | If the owner sent the previous step, up to half of the lease may be used |
| 23878 | A commit passes a partition of replies, and claims the next step | fail | Such a claim is possible, though not proven |
| 6595 | The store grants a claim before its readiness is recorded | fail | Possible within one stall threshold |
| 9254 | The only gate entry of an abandoned step came after the abandonment | fail | That entrant need not be the claimant |
| 93850 | A partition and then a stall hold one attempt | fail | Overlapping holds count as one |
| by reading | The store grants a step to a long poll, and delays the reply past the lease | fail | Possible, never proven |
| 6957 | A lost reply also discards the replies of the settle time after the first | blocked | The fault lasts that long |
| 18468 | A stopping host releases a step whose delivery its next incarnation sends | blocked | Only the draining process's own attempts count against its stop |
| 1178 | An exit 800 ms after the completion, backdated by a stall threshold, explains a rerun | pass | Only a tenth of the backdating is proven |
| 17413 | A stop and its exit explain two repeats | pass | One proven loss |
| 2582 | A crash and the connection that it closed explain two repeats | pass | One loss |
| 545 | A workflow is reopened after an outage, and the rerun is ordered first, as a displaced owner | pass | A displaced owner must show within a stall threshold of undisturbed time after the completion |
| 14899, 84818 | A restarted host's late rerun is taken for its predecessor's outbox | pass | A slow outbox is assumed only if that predecessor sent the previous step, and not this one |
| 27523 | Another execution's gate hold excuses a late start | pass | It does not |
| 15299 | A join's step timeout runs from its first dependency | pass | From its last |
| by reading | A draining host closes its server, and the failed health checks explain its lost lease | pass | Possible, not proven |

The simulator was wrong four times:

- It decided an owner's loss at the next claim, so a step that a resubmission had reset counted as expired (12438). It now
  decides when the store revokes the grant, which finds more violations.
- The premature takeover under a host lease never renewed the lease, and ran one step 1,400 times.
- It called every late execution of an undisturbed host visible. If the host's earlier incarnation sent the previous step and
  exited, a correct engine with a slow outbox leaves the same records, and must pass (2005, 35863).
- Likewise for a long poll whose grant is answered after the completion. Its own check found that in a correct engine
  (142733), where the judge had rightly blocked.

The last two are the only exemptions that were added after the judge had run. Twice the rules were made stricter, which
found 545 and 2582. Seeds 100,001 to 200,000 were first run after the last change to the judge, and gave no wrong verdict.

## After the outbox of a first step

Seeds 200,001 to 300,000 were first run after the judge had learned to expect a slow outbox for a first step, and gave four wrong verdicts.

| Seed | Cause | Change |
|---|---|---|
| 229823, 254561 | The judge excused a late rerun by the host that was given the workflow, although other hosts had owned the step before it | The judge: a submission explains only the first claim |
| 266339 | The same, for a step that was dispatched to another host. I first took this for the correct outbox's records and exempted it in the oracle, which was wrong | The judge: a submission explains no claim that awaits a dispatch |
| 216478 | The oracle found a visible violation where its own store had none: two grants to long polls were answered late | The oracle: a late grant also counts between two executions |

Seeds 300,001 to 400,000 then gave two more.

| Seed | Cause | Change |
|---|---|---|
| 307710 | An owner ran the body again during an outage and exited, and a stalled agent read that attempt 4 s later. The judge dated its claim after the outage, and failed it | The judge: a rerun by the owner may need no claim |
| 394379 | A late grant again, in the oracle's third rule | The oracle |

Each fresh 100,000 seeds have so far found a few histories like these, so the rate of wrong verdicts on unseen histories is nearer 1 in 100,000 than 0.

## Two wrong failures from overlapping stalls

Seeds 500,001 to 600,000 gave two wrong failures. Both were a defect of the simulator, which compared each injected stall with the
threshold. `StallMonitor` measures the time between two readings of the clock, so it records overlapping stalls as one.

| Seed | Injected stalls | Threshold | Continuous stall without a record | Consequence |
|---|---|---|---|---|
| 529659 | Two of 487 ms, joined by one of 275 ms | 500 ms | 1,097 ms | A host lease of 1 s expired |
| 589273 | One of 801 ms, and series of 738 and 626 ms | 1,000 ms | 3,062 ms | A `stepTimeout` of 2 s ended before the commit |

With those records added and no other change, both steps are `REPEAT_DURING_LAB_NOISE`. The simulator now merges overlapping stalls. The judge
and the oracle are unchanged.

The first guess for 529659 was consecutive stalls below the threshold. `StallMonitor` now records those too, but this history does not need it. That change
made both seeds stop failing, which proved nothing: each new record draws a random delay, and so alters the rest of the history. The check above
drew no random number.

## Wrongly excused repeats

Seeds 700,001 to 800,000 gave no wrong failure, before or after that change to the simulator. Both times the same nine histories had a wrongly excused repeat. 723423 was fixed at once, and [the others later](displaced-owners.md).

| Seed | Cause |
|---|---|
| 722894, 733992, 735068, 742912, 755008 | A rerun shows 0.5 to 1 s after the completion, and is ordered before the real last execution, as a displaced owner. Such an owner may show up to half of `takeoverTimeout` after its loss, while the oracle allows one stall threshold after the completion |
| 723423 | Also a rerun after the completion. It is blocked without the rule that expects an owner that resumed during an outage only after the outage. That rule had unblocked one pair of faults on db-scheduler. It is deleted, since a blocked run costs less than a missed duplicate; recording which request the owner waited for would settle both |
| 737315, 767272 | An ack took 499 of 500 ms, or 1,986 of 2,000 ms, which is within the tolerance of `ackTimeout`. Only 767272 has a violation |
| 795036 | The workflow was submitted during a service outage that ended 18 ms before the first attempt. The judge counts the outage as that execution's loss |

## What remains

- Violations that are not visible often pass, because a confirmed fault hit the same owner. Only an experiment with one fault
  on an idle deployment separates those.
- An ungated, polled step has no record of its claim, so the judge assumes the earliest. With `stepTimeout`, a step that
  stayed queued for that long can be claimed twice and pass.
- A host lease that is declared at its full length, although a claim does not renew it, contradicts `takeoverTimeout`, and its
  early takeover after a pause or partition fails. The simulated manifests subtract the heartbeat interval.
- Not simulated: peer links, a shared outbox under `effectively-once`, connection pools, lockstep races and lost evidence.

## Two disputed seeds

Both were passes of a violation, in seeds 1 to 100,000. Each now gives `blocked`, and `shouldGiveNoWrongVerdictOnRareSeeds` keeps them.

| Seed | History | Options | Change |
|---|---|---|---|
| 68675 | A restarted host reran a step after completion. The judge credited that to the outbox of its previous process, which no record connects with the workflow. The engine's links show no ids | Call it the limit for outboxes, as before; but that limit is for a process that knew the workflow | Without ids, an effect after completion needs a process that sent a dependency or got the submission |
| 99779 | Two displaced owners both skipped a timer. The second had not been held, so the judge concluded that the engine's timers are early | Widen the oracle's window, which would loosen the test. Or never prove a repeat of an early step, which would block engines that round their timers | A host that shared the previous step with another shows nothing about timers |

Neither change blocked a further correct engine on the default 10,000 seeds. Three scripted tests of a slow outbox had no record of their crashed process, and now have it send the previous step.

## Slow successors

A correct engine of the third blind trial failed, which no simulated history had shown: the simulator held only a step's first execution at its gate. So a successor never lived long enough to meet later noise.

Holding successors was not enough. The old judge gave no wrong verdict on 15,000 such histories, since one host seldom owns a step twice. With `claimsAhead` declared too, the search rejects an early loss
for a second reason, and the old judge failed 5 permitted repeats in 5,000 histories.

| Seeds | Cause | Change |
|---|---|---|
| 264, 2388, 3015, 3813 | `late-renewal` offered only its earliest expiry. The search rejected that, because the owner started too long after it, and never saw the later noise that had ended the lease | The rule offers the first expiry in each later delay too |
| 3829 | An outage aged the lease of every host, and the step passed through five hosts in 0.4 s. The outage could end only one execution | As a doubt, it can end one on each host |
| 3040990, without the declaration | The effect of an earlier step came after an abandoned step had been lost, and was taken for that step's earliest claim | As a doubt, a step that had entered its gate is not bound by that effect |

These changes turn only `fail` into `blocked`. On the default seeds they did so for 7 of 1,967 violations, all beside noise or a fault. Two bounds of `shouldDoNoWorseOnTheDefaultSeeds` moved, from 456 to 452 and from 407 to 406.

The printer of histories had ignored a run's options, and showed another history than the one that was judged.

After these changes, seeds 4,000,001 to 4,100,000, and 5,000,001 to 5,050,000 with slow successors, gave no wrong `pass` or `fail`. The oracle objects to 5035816, where an `at-most-once` mutant is `blocked`:
it abandoned a step, and a host then kept a watch open for longer than a lease while it ran the next step. That watch looks like a late grant. The next step's gate entry could bound the abandonment, but not for an engine that
enqueues it from the body, so the doubt stays.
