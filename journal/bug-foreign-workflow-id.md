# Text like a workflow id crashed the judge (N9)

**Found by** a review of the code, and shown with one extra header on the Python example's requests.

**Cause.** The proxy records any ten digits after `workflow-`, and the judge used them as an index. In a cell it was worse: an undeclared index was taken for damage, and the cell's later records
were not judged.

**Fix.** The judge ignores a `WorkflowNamed` of an unknown workflow, in both places, so stored bundles are judged too.

**Elsewhere.** The other numbers of an engine are validated where they enter: `abandonedSteps`, step tokens and dispatch ids. The framers catch every exception, which leaves stack overflows;
`ExtremeTrafficTest` found none with 60 KB repetitions and extreme lengths. A run whose ids and logs had lone surrogates, NUL, `%s` and markup was judged and reported.
The number of an engine's records could hang the judge, which is [a bug of its own](bug-judge-time-on-large-steps.md).

**Tests.** `ClaimBoundTest` and `CellEvidenceTest`, each `…TextThatOnlyLooksLikeAWorkflowId`. **Cost:** none.
