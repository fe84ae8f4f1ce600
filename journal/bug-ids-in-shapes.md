# A request whose shape contains an id lost its experiments (N6)

**Found by** an independent test of the clients.

**Symptom.** A Redis host that wrote `SET marker:<stepToken>` had no point at that request, and passed. With the tester's filter, both traces had no such point.

**Cause.** Tokens were base64url. The proxy removes only words with a digit, so the parts between `-` and `_` stayed in the shape. The three traces
disagreed, and their intersection dropped the request. Payloads, and an engine's own random ids, did the same.

**Fix.**

- Step tokens are hexadecimal, which every shape function removes whole.
- `Shapes` removes payloads, and base64url words that have a digit, both cases and four changes of character class.
- No such rule is complete, so the trace has the last word. If every run has an unshared shape with the same separators and first word,
  `VaryingShapes` merges them into a pattern, in which `??` matches any word.

**Options that failed.** These were rejected by reasoning, not built.

| Option | Why not |
|---|---|
| Only recognize base64url tokens | 2.8% have no digit, and look like names in camel case |
| Base62 tokens of the old length | Their runs of lower-case letters still enter the shapes of binary protocols |
| Only the patterns | Half of all base64url ids are removed whole. One trace in eight would see only those, and its point would then be missed in half the attempts |
| The union of the traces | A heartbeat that falls into one run would change the experiments under one seed |

**Tests.** `StepTokensTest.shouldMintTokensThatAreOneHexadecimalId`, `ShapesTest.shouldRemoveWholeIdsAndKeepNames`,
`PointExtractorTest.shouldKeepRequestWhoseShapeHasAnotherIdInEachRun` and `ActionsTest.shouldReachPointWhoseShapeIsAPattern`. The tester's case now has the point at both steps.

**Cost.** A token has 32 characters instead of 22. No stored format contains tokens. An experiment at a request whose shape has changed gets another id.

**Left.** A request that really occurs in only some traces has no experiments, nor has one whose first word is an unrecognized id.
