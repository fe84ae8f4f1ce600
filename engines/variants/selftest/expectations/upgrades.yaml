# A defect that needs a rolling upgrade, its correct twin, and an engine whose requests change when a host restarts.
engines:
  - {engine: "reference:incompatible-release", upgradeFrom: "reference:unmodified", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/upgrade-all-hosts.json}
  - {engine: "reference:compatible-release", upgradeFrom: "reference:unmodified", outcome: pass, experiment: experiments/upgrade-all-hosts.json}
  - {engine: "reference:read-after-restart", outcome: pass, profile: profiles/restarted-requests.yaml}
