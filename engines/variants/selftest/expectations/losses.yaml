# Faults that can, and that cannot, have caused a repeat.
engines:
  - {engine: "reference:effectively-once-stale-error", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/rerun-after-close.json}
  - {engine: "reference:effectively-once-hedged-body", outcome: blocked, requirement: stable-identity, reason: execution-id-reused, scenarios: [slow-step]}
  - {engine: "reference:pushing-requeued-orphans", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/crash-caller.json}
  - {engine: "reference:pushing-lease", outcome: pass, experiment: experiments/crash-caller.json}
  - {engine: "reference:pushing-lock-service", outcome: pass, experiment: experiments/pause-lock-service.json}
  - {engine: "reference:effectively-once-restored-trigger", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/pause-at-tick.json}
  - {name: pause-at-tick, engine: "reference:effectively-once", outcome: pass, experiment: experiments/pause-at-tick.json}
  - {engine: "reference:effectively-once-polled-double-requeue", outcome: fail, requirement: single-effect, reason: unjustified-repeat, scenarios: [crash/after-claim]}
  - {engine: "reference:effectively-once-polled", outcome: pass, scenarios: [crash/effect-stored]}
