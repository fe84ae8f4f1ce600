# `verify` and `status` did not say that a pass does not certify

**Found by** the independent tests of 0.4.0, as a lead.

**How it showed.** `verify` printed no `NO LONGER CERTIFYING` for a certifying pass of 0.3.0 that today's judge confirms, although the lab no longer counts it. `status BUILD_DIGEST` printed `pass` whether or not the build was certified.

**Cause.** 0.3.0 had today's profile, and the judge cannot miss an experiment that was never planned. The text of `status` left out the field.

**Fix.** `verify` prints the line for every certifying pass of older rules. `status` adds `certified` or `not certified`.

**Test.** `CompatibilityTest.shouldSayThatACertifyingPassOfOlderRulesNoLongerCertifies` and `StatusTextTest`. No full certification of 0.3.0 was run.

**Cost.** The first line of `status BUILD_DIGEST` is longer.
