# REVIEW-8: other tests could starve the agent of `LabDiskFaultTest`

**Found by** a second reader, by reading. The test was not seen to fail.

**Cause.** It started its nodes in a user namespace, where an agent cannot raise its scheduling weight. That had starved `ProxyBypassTest`.

**Fix.** As root, the test uses only a mount namespace. Without root no agent raises its weight, so none is at a disadvantage. `@Isolated` would have added the test's whole time to CI.
The other tests that use a user namespace start no agent.

**Cost.** None.
