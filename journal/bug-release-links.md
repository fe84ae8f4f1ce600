# TOOL-6: adapters in the release archive were relative links

**Found by** an independent test of the teams' tools.

**Symptom.** A copy of `engines/bullmq` from the archive lacked its SDK.

**Cause.** `scripts/release` kept the links of the checkout.

**Fix.** It copies their targets.

**Test.** None in the suite, which builds no archive.
