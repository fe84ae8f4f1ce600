# Naming the cause of a finding

## The problem

A missing fence and a store that had lost its data both got the advice "make the claim atomic", because advice hung on the reason, and
nearly every defect has one of two reasons. The diagram numbered effects by arrival, so a paused original was drawn as the repeat.

## Options

| Option | Result |
|---|---|
| One reason for each cause | Not built. A reason is signed and reproduced, and a cause is a guess |
| The step's records alone | What 0.2.0 had. Complete, but 20 to 150 rows |
| A sentence with one clause for each salient record, and a likely cause outside the verdict | Chosen. The sentence cannot be wrong where the cause is |

## How often the cause is right

The rules were adjusted on `quick` runs of 16 failing variants. Ten others then ran once, with seed 2, and the first finding's cause was
compared with the variant's description. The comparison is model-labelled, by the author of the rules.

| Result | Variants |
|---|---|
| The defect or its class | `any-live-lease`, `conflict-ignored`, `host-as-owner`, `unfenced-drain`, `at-most-once-rerun`, `effectively-once-replayed-takeovers` |
| Another defect | `outbox-pop`, `prefix-cursor`, `effectively-once-rejected-completion` |
| No cause | `assumed-delivered` |

All three wrong causes came from the main deployment, where an unrelated fault touched the same step. Two blamed the store, because the
joint crash kills owners and services together. A crash of the owner now takes precedence, which in turn makes `volatile-outbox` less precise.
Findings from cells have no unrelated faults, so the verdict lists them first.

## Causes from experiments

The rules now also read the experiment's points and actions, and 21 causes were added. Comparisons are again model-labelled by the rules' author, on
the first finding of one `quick` run or replay.

| Sample | Right before the rules saw it | Wrong |
|---|---|---|
| 20 stored runs of variants, Python engines and DBOS | 15 | `outbox-pop` and `prefix-cursor` blamed the store, `double-requeue` a late ack, `session-lock-idle-timeout` a restart, and a completion on a closed connection a lost reply |
| 10 variants, drawn at random | 9 | `replayed-takeovers` blamed the restart of an unrelated host |

The rules were then reordered for these misses, and have not been scored on a further sample. Wrong guess: a cell's findings have unrelated faults too.
Every action keeps a step at its gate, and a late repeat falls into the next experiment. So the first finding is the one with the mildest action, and after completion
only a restart, a submission or a clock jump is blamed.

A model that saw only those ten reports, without the engines' names, named each defect's kind, but gave one answer for `late-redelivery` and
`stale-assignment`. The reports stated the likely cause, and were rendered after the reordering, so this is no held-out result.

| Further evidence | Choice |
|---|---|
| Store requests | The shapes of an experiment's last 64 requests are one record. Payloads could hold secrets, and recording only failing experiments would miss late repeats |
| Log lines | Only those with an id of the step or its workflow. A time window would also quote a restarted host's connection string |
| What the defect needs | The experiments that differ in one respect and had no violation. They have already run, so this costs no trial |
