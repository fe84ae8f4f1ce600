# Duplicates that a fault arms in a host's memory.
engines:
  - {engine: "reference:effectively-once-late-retry", outcome: fail, requirement: single-effect, reason: unjustified-repeat, scenarios: [lost-reply/effect-stored]}
