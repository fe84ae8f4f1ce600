# Defects that need a second submission, another owner, both branches or a lost write, and their correct twins.
engines:
  - {engine: "reference:check-then-create", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/check-then-create.json}
  - {engine: "reference:check-then-create-if-absent", outcome: pass, experiment: experiments/check-then-create.json}
  - {engine: "reference:bounded-history", outcome: fail, requirement: single-effect, reason: unjustified-repeat, profile: profiles/many-workflows.yaml}
  - {engine: "reference:irreplaceable-host", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/irreplaceable-host.json}
  - {engine: "reference:reversed-branches", outcome: blocked, requirement: parallel-branches, reason: branches-not-concurrent, profile: profiles/short-load.yaml}
  - {engine: "reference:requeue-and-run", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/requeue-and-run.json}
  - {engine: "reference:requeue-after-reset", outcome: pass, experiment: experiments/requeue-and-run.json}
