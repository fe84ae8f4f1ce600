# Servers that push steps to their hosts.
engines:
  - {engine: "reference:pushing-server", outcome: pass, scenarios: [member-race, reset/after-claim]}
  - {engine: "reference:pushing-single-member", outcome: pass, experiment: experiments/pause-at-call.json}
  - {engine: "reference:pushing-undeclared-timeout", outcome: blocked, requirement: single-effect, reason: undeclared-setting, experiment: experiments/pause-at-call.json}
  - {engine: "reference:pushing-read-then-create", outcome: fail, requirement: single-effect, reason: unjustified-repeat, scenarios: [member-race]}
  - {engine: "reference:pushing-double-retry", outcome: fail, requirement: single-effect, reason: unjustified-repeat, scenarios: [reset/after-claim]}
  - {engine: "reference:pushing-hedged-call", outcome: fail, requirement: single-effect, reason: unjustified-repeat, scenarios: [slow-step]}
  - {engine: "reference:pushing-unobserved", outcome: blocked, requirement: single-effect, reason: server-assignment-not-observed, profile: profiles/short-load.yaml}
