# An at-most-once engine without takeoverTimeout is blocked

**Found by** a reading of the journal (J37). A correct engine omitted `takeoverTimeout`, because its lease only abandons a step, and got `undeclared-takeover`.

**The verdict is right.** Without that timing the harness stages no displaced owner, which is where such an engine would send an abandoned step after all, and it cannot tell how long a pause ends the lease. A pass would be vacuous, and
evidence that contradicts the manifest must block. Inferring the lease from the run would make the schedule depend on timing.

**The defect was the wording.** The manifest's reference said to omit the field unless another executor "takes over", and the reason said the same. Both now name abandoning.
`ManifestContradictionTest.shouldBlockAnAbandonmentOnlyWhileTheOwnerIsDown` covers the rule.
