# The failure of an agent that holds only cells aborted a correct run

**Found by** an independent test of the lab under faults, in three forms.

| Fault | Cause | Fix |
|---|---|---|
| Lost before the assignment | Only the phases could drop an agent | The others are assigned, and agent 0 then records the drop |
| Cut off from the witnesses | That timeout named no agent | It names the agent, as does the timeout for progress |
| Paused for 20 s in `quiet` | The pause restarted its window after the drain deadline | If only such agents are late, and the coordinator saw a slow poll or witness or has taken over, they are dropped |

**Not chosen.** Extending the deadline after a stall would let noise save an engine that is not quiet in time. Dropping every late agent would discard such an engine's only evidence.

**Tests.** Four in `PhaseDriverTest`, and `CellAgentFaultTest`. `CoordinatorTakeoverTest` now also changes the coordinator in the stage `experiments`.
Five real runs with eight such agents failed one of them in each of `starting`, `hosts`, `races`, `scenarios`, `load`, `experiments`, `quiet` and `judging`: by a kill, a pause, and a partition from the witnesses, from agent 0 and from every node. All passed.

**Cost.** A pause in `quiet` that outlasts the drain deadline repeats that agent's experiments.

## After the decision to seal

Agent 0 can then neither record a drop nor repeat anything, so a failure between the two commits gave `runner_blocked`. Now the agent's
[confirmation](bug-attempt-between-confirmation-and-commit.md) is durable, with every record before it, and nothing is acknowledged after it. The coordinator fences the streams, and
the judge takes a final `SealConfirmed` of such an agent for its seal. Its cells count in full, so an unjustified repeat there fails.

`CellAgentFaultTest.shouldPassWithoutAgentThatIsLostAfterTheDecisionToSeal` kills the real agent in place of its commit. `DroppedAgentTest.shouldJudgeAgentWhoseRecordsEndWithItsConfirmation` has the twins.

## An outage below `outageTimeout`

An independent test cut such an agent off for 40 s, or paused it for 20 s, and a correct engine was `runner_blocked`. The harness's own waits had expired in its cells, and the agent returned with those findings.

It is now dropped after `barrierTimeout`, the length from which the judge blames a stall, and at least 5 s. An outage of the witness that agent 0 shares still has `outageTimeout`.
Discarding those findings in the judge was rejected: it would need a rule for each checker, and could hide an engine's own. The test is `PhaseDriverTest.shouldDropCellAgentBeforeOutageTimeoutOnlyIfTheOutageIsItsOwn`.
The cost is that a silence of 5 to 10 s repeats all of that agent's experiments.

## A disk that hangs

An independent test froze such an agent's disk for 45 s during the load. It kept answering, so it was not dropped, and its expired waits made a correct engine `runner_blocked`.
It now fails its part of the run once a write has taken `barrierTimeout` (`CellAgentFaultTest.shouldPassWithoutAgentWhoseDiskHangs`).

## After the drain deadline

No agent was dropped then, because the hosts that would repeat its experiments are stopped. Its failure aborted the run, which turned a `fail` that needs complete evidence into `runner_blocked`.

It is now dropped without a repetition, and the others seal. Their failures stand (`CellAgentFaultTest.shouldFailEndlessRedeliveryAlthoughTheAgentIsLostAtTheDrainDeadline`).
A run that would be `blocked` is still `runner_blocked` and rerun, rightly: the lost records may have held a failure.

## An outage between two coordinators

**Found by** a reading of the code. Only a coordinator that was polling noticed such an agent's pause. One that ended before the successor's first poll left the agent in the run, with its expired waits.

The agent now remembers a pause of `barrierTimeout`, or such an outage of the witness while no coordinator polls, and reports it at each poll (`OutageDetector`). It records no failure, which would deny a pass if the seal were committed before the drop.
The quiet phase is exempt, since no experiment runs in it. The tests are `OutageDetectorTest` and `CellAgentFaultTest.shouldDropAgentThatWasPausedBetweenTwoCoordinators`.

An independent test showed that `OutageDetector` took its own sleep for a pause under `barrierTimeout: 100ms`, and dropped a healthy agent. It now has a minimum: `OutageDetectorTest`. The real case was not run again.
