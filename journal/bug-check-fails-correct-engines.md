# `check` failed two correct engines

**Found by** an independent test with new engines, both of which `run` passed.

| Engine | Cause | Fix | Test |
|---|---|---|---|
| Shards its workflows by `EFFECTCERT_HOST_COUNT` | The variable was 8, but two hosts ran | It is 2 | `ContractCheckTest.shouldTellTheHostsHowManyItStarts` |
| The same | The killed owner also stored the workflow, so no takeover followed | Without services, one missing takeover refutes nothing | `TimingReviewTest.shouldKeepTheTakeoverOfAnEngineWhoseHostsStoreItsWorkflows` |
| Has one session for each host, which the store closes after a silence | The check's own restart of the store had closed every session, which made that close look routine | Only closes before the restarts, or during the measurement, are routine | `ContractCheckTest.shouldAcceptConnectionOwnershipWithASessionThatARestartAlsoCloses` |

**Cost.** Only a run now finds that an engine without services lacks its declared takeover.
