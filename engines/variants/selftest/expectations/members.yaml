# Defects that need a fault of one member of the store, or of the link between members, and their correct twins.
engines:
  - {engine: "reference:replicated-asynchronously", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/crash-unreplicated-member.json}
  - {engine: "reference:replicated-semi-synchronously", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/isolate-member.json}
  - {engine: "reference:replicated-unfenced", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/pause-member.json}
  - {engine: "reference:replicated-unfenced-after-restart", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/crash-member.json}
  - {engine: "reference:replicated", outcome: pass, experiment: experiments/crash-unreplicated-member.json}
  - {engine: "reference:read-replica-checkpoints", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/hold-member-links.json}
  - {engine: "reference:read-replica", outcome: pass, experiment: experiments/hold-member-links.json}
