# A store that does not sync its log, and its correct twin.
engines:
  - {engine: "reference:unsynced-log", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/held-syncs.json}
  - {engine: "reference:synced-log", outcome: pass, experiment: experiments/held-syncs.json}
