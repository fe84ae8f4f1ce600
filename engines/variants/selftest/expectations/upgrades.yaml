# A defect that needs a rolling upgrade, and its correct twin.
engines:
  - {engine: "reference:incompatible-release", upgradeFrom: "reference:unmodified", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/upgrade-all-hosts.json}
  - {engine: "reference:compatible-release", upgradeFrom: "reference:unmodified", outcome: pass, experiment: experiments/upgrade-all-hosts.json}
