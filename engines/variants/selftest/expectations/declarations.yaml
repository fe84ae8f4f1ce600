# Each tested declaration: true, false and omitted.
engines:
  - {engine: "reference:host-clock-lease", outcome: pass, experiment: experiments/skew-behind.json}
  - {engine: "reference:host-clock-lease-overstated", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/skew-behind.json}
  - {engine: "reference:host-clock-lease-undeclared", outcome: blocked, requirement: single-effect, reason: undeclared-setting, experiment: experiments/skew-behind.json}
  - {engine: "reference:session-timeout", outcome: pass, experiment: experiments/pause-after-claim.json}
  - {engine: "reference:session-timeout-unobserved", outcome: blocked, requirement: single-effect, reason: session-timeout-not-observed, experiment: experiments/pause-after-claim.json}
  - {engine: "reference:session-timeout-undeclared", outcome: blocked, requirement: single-effect, reason: undeclared-setting, experiment: experiments/pause-after-claim.json}
  - {engine: "reference:claims-ahead", outcome: pass, profile: profiles/claims-ahead.yaml}
  - {engine: "reference:claims-ahead-unobserved", outcome: blocked, requirement: single-effect, reason: claims-ahead-not-observed, profile: profiles/claims-ahead.yaml}
  - {engine: "reference:claims-ahead-denied", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/pause-in-timer.json}
  - {engine: "reference:claims-ahead-undeclared", outcome: blocked, requirement: single-effect, reason: undeclared-setting, experiment: experiments/pause-in-timer.json}
