# Defects that show only if an experiment establishes its premise, and their correct twins.
engines:
  - {engine: "reference:effectively-once-ignored-checkpoints", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/crash-after-settled-step.json}
  - {engine: "reference:effectively-once-no-takeover", outcome: pass, experiment: experiments/crash-after-settled-step.json}
  - {engine: "reference:effectively-once-heartbeats-end-on-error", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/rejected-heartbeat.json}
  - {engine: "reference:effectively-once-understated-lease", outcome: pass, experiment: experiments/rejected-heartbeat.json}
  - {engine: "reference:proxied-asynchronously", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/crash-unreplicated-backend.json}
  - {engine: "reference:proxied", outcome: pass, experiment: experiments/crash-unreplicated-backend.json}
  - {engine: "reference:effectively-once-slow-heartbeats-end", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/rejected-next-request.json}
  - {engine: "reference:effectively-once-slow-heartbeats", outcome: pass, experiment: experiments/rejected-next-request.json}
  - {engine: "reference:late-catch-up", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/effectively-once-forgotten-ticks.json}
  - {engine: "reference:idempotent-catch-up", outcome: pass, experiment: experiments/effectively-once-forgotten-ticks.json}
