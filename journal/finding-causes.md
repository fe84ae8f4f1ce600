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
Findings from cells have no unrelated faults, so the verdict lists them first. Their causes have not been scored.
