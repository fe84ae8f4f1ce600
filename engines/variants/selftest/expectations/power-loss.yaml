# A store that does not sync its log, a host that does not sync a directory, and their correct twins.
engines:
  - {engine: "reference:unsynced-log", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/held-syncs.json}
  - {engine: "reference:synced-log", outcome: pass, experiment: experiments/held-syncs.json}
  - {engine: "reference:unsynced-directory", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/host-power-loss.json}
  - {engine: "reference:synced-directory", outcome: pass, experiment: experiments/host-power-loss.json}
