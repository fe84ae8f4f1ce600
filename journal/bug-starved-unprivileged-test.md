# A test without privileges was starved by the other tests

**Found by** CI, in one of two runs.

**Symptom.** `ProxyBypassTest.shouldRunOneServiceWithoutNamespacesAndStateThatInTheReport` got `runner_blocked`. Its agent had stalled for 55 s in all, and once for 13 s, so the verdict was right.

**Cause,** by reading. The test removes the right to create namespaces with an unmapped user id, which also removes `CAP_SYS_NICE`. Its agent therefore cannot raise its scheduling weight, while those of the nine tests beside it do.

**Fix.** The class runs alone. Its assertions, profile and seed are unchanged.
