# Watermarks, and one rule for what is final

## The problem

Most excuses are recorded when they end, so the records of a task that ends early may lack the excuse of its last repeats. Version 0.5.0 inferred completeness from what the hosts did next, in two
implementations, and let the next attempt decide the rest. That [erased violations](bug-violation-erased-by-early-end.md) in seven ways.

## Options

| Option | Result |
|---|---|
| Record each open stall in parts, once a second | Rejected. The quiet window finds a hung host by the length of a single `HostStalled`, which parts would hide |
| List the open waits in the watermark, and extend each to infinity in the judge | Rejected. There are about ten kinds, and one that is modelled wrongly invents a duplicate |
| One time, which the oldest open wait holds back | Chosen. An unrelated open wait makes a repeat undecided instead of final. That costs a rerun, and never gives a pass |

The agent takes the minimum over each host's silence, its status requests, the event loop of its links, the unacknowledged attempts and the pauses in reading. It publishes that value after two further stall thresholds
without a stall, since the probe of the disk needs 1.5. The judge also holds it back to the start of an open fault or experiment, and ignores each watermark after a gap in the sequences.

`Finality` judges a step a second time with only its covered attempts, if the others lie beyond the watermark. In 1,500 simulated histories, each cut at three random points, no finding that counted was refuted by the whole history.

## Keeping correct engines passing

An undecided repeat now blocks the run, so each repeat that the lab's own failure causes needs a fact. `AgentFactReader` has three:

| Fact | Without it |
|---|---|
| The loss of an agent is an exit of its hosts, just after its last record | The takeovers on the other members of a main task are undecided |
| A hold without a release lasts until the agent's last record | Any cell that is lost between a takeover and the release is undecided |
| A stall in which the agent recorded nothing for a lease is a hold, and ends one execution | Each repeat after such a freeze is `repeat-during-lab-noise` |

The simulator's oracle now calls a stall of a whole lease a fault. Of the violations beside a fault, 460 fail instead of 456, and of those beside noise 411 instead of 412. The 180 that pass are unchanged.

## Wrong guesses

- **The age of a missing effect** first counted only the time in which no host was disturbed. Three faults in a load of 13 s then kept an effect young for 22 s, and ERASE-8 still passed. One host has the effect, so the age is the minimum over the hosts.
- **Age alone does not prove a loss.** An outbox can lag behind a load for longer than `recoveryDeadline` plus `redeliveryHorizon`, and a sealed task accepts that. So the effect is lost only if the engine was also idle for that long, and otherwise undecided.
- **An exit at the time of the last record** would explain that record, if it is the repeat. It follows by 1 ns.
- **A stopped cell** lost its finding to the open experiment. The stop records the open stalls and seals, so its records are complete until the first hold of that experiment.
- **Any wait of an unclassified shape** kept a repeat undecided, since it may be a long poll. The rules read only a long one or one in a pause, and none after the workflow's completion.

## The cost in reruns

`reference:effectively-once` ran `few-scenarios.yaml` with two agents on 4 shared cores. About every 10 s, a random agent was stopped for 1 to 5 s. The two versions ran alternately.

| Seed | 0.5.0 | 0.6.0 |
|---|---|---|
| 1 | `pass` after 6 stalls | `pass` after 7 stalls; a freeze explained 2 repeats |
| 2 | `pass` after 5 stalls; 1 task ran again, and 2 findings stayed undecided | `pass` after 7 stalls; a freeze explained 1 repeat |
| 3 | `pass` after 6 stalls; 1 task ran again, and 1 finding stayed undecided | `pass` after 6 stalls |

None of the three runs needed a rerun. That is a small sample, of one engine. A stall of between half a lease and a whole one still leaves a repeat undetermined, as it did before.
