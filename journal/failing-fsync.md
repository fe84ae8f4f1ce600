# A witness whose fsync fails (J51)

Only the simulation had made an fsync fail. Here three real witnesses, which also hold the registry, preloaded a library that returns `EIO` from `fsync` and `fdatasync` on demand.

| Fault | Result |
|---|---|
| Each witness in turn, for 8 s of a run | It was `disk-failing`, and `current` 2 s after the fault. The run passed, and its download verified |
| Two witnesses | A submission was not acknowledged. Both recovered without a restart, and the lab went on |
| Two witnesses need 1.5 s for each fsync | The coordinator did not keep its lease, and a submission got 503 |

Nothing acknowledged was lost. The last case is beyond the promise of one slow witness, and was left. The library does not discard the unsynced pages, as a real failure can, so that and a loss of power are still only simulated.
