# The manual

The manual had grown to 45,600 words on 35 pages, by `wc -w`, and mixed what users need with the specifications of internals.

| Option | Result |
|---|---|
| Delete the specifications | Rejected. The audit decodes bundles from the format's page, and the witness's limits are stated nowhere else |
| One page of internals | Rejected. It would have been as long as the rest of the manual |
| Chosen: a README beside each module, and 15 pages for three readers | `docs/` had 14,300 words. 12,700 words are in those READMEs, so about 40% of the reduction is a move |

The table of reasons had drifted from `Reason`: its advice for `runner_blocked` was no longer what the verdict printed. `ManualTest` now renders the
tables of reasons, events and settings, and checks every link. The lab's settings are still written by hand, because its records carry no descriptions.
