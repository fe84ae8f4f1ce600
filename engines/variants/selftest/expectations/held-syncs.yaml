# A store that keeps writing while its sync is held, and the same engine on a store that waits for its sync.
engines:
  - {engine: "reference:effectively-once-background-sync", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/held-syncs.json}
  - {name: effectively-once-held-syncs, engine: "reference:effectively-once", outcome: pass, experiment: experiments/held-syncs.json}
