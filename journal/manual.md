# The manual

The manual had grown to 45,600 words on 35 pages, by `wc -w`, and mixed what users need with the specifications of internals.

| Option | Result |
|---|---|
| Delete the specifications | Rejected. The audit decodes bundles from the format's page, and the witness's limits are stated nowhere else |
| One page of internals | Rejected. It would have been as long as the rest of the manual |
| Chosen: a README beside each module, and 15 pages for three readers | `docs/` had 14,300 words. 12,700 words are in those READMEs, so about 40% of the reduction is a move |

The table of reasons had drifted from `Reason`: its advice for `runner_blocked` was no longer what the verdict printed. `ManualTest` now renders the
tables of reasons, events and settings, and checks every link. The lab's settings are still written by hand, because its records carry no descriptions.

## Shorter was not more readable

The design review of 0.4.0 quoted five sentences that no newcomer could read. They came from cutting words while keeping every fact: a pronoun replaced a noun, a condition became an adjective, and a
term from the code stood undefined. The same pattern was on every page, and densest in `lab.md`, `limits.md`, `experiments.md` and the READMEs of `experiment` and `proxy`.

| Option | Result |
|---|---|
| Cut the facts that need such sentences | Rejected. Most are limits or conditions of a promise, which a lab operator or an engine team must be able to look up |
| Define every term in the README | Rejected. There are about 40, and the README must fit two screens |
| Chosen: one fact a sentence, a list or a table for each set of cases, and `docs/terms.md` | The pages are longer |

Rewriting a sentence meant reading its code, and that found statements that were wrong and not only dense:

| Page | Said | The code |
|---|---|---|
| `integration.md` | A run pauses the services to find a connection that bypasses the proxy | Namespaces had replaced that search |
| `experiments.md` | A proven race can miss a defect if it is the first, or if a pool check has the size of a claim | Racers are no longer aligned by size |
| `experiments.md` | Beside another workflow, the faults are "the same" as in the row above | A row had been inserted between them. Every action runs |
| `experiment/README.md` | The pacer's target is 3% of noisy steps | 1% under `effectively-once`, and the limit grows by 3% after noise |
| `profiles.md` | Every other setting must be "equal or higher" to certify | The filters and the sample must be equal, and any `batchSize` certifies |
| `lab.md` | An agent needs 40 file descriptors for each host | `run` checked 40 and the agent 32. The manual was right, and both now use one function |

So a table cell that says "the same" is a risk whenever rows can be added above it.

## The upgrade steps of 0.5.0

The steps had been written one change at a time. To find omissions, these were compared between 0.4.0 and 0.5.0: the options, the schemas, the lab's configuration and API records, the reasons, the
event types that are written, the metrics, the variables, the fields of a verdict and a certificate, and the user pages. 0.4.0's documented profiles, its lab configuration and 15 of its manifests load unchanged.
Its Python example and `init`'s Node.js template are byte for byte today's, and pass `quick` from the release archive as an ordinary user on 2 cores.

The comparison found missing steps: further ports of a service, transient store errors, an engine with two services on a machine without namespaces, four replaced record types, six new reasons,
the arguments that certificates no longer contain, and runs that wait for a shard instead of ending. None of them changes a schema, which is why no test had shown them.
