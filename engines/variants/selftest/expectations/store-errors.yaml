# A defect that needs an error reply of the store and a graceful stop, its correct twin, and a permitted repeat.
engines:
  - {engine: "reference:effectively-once-rerun-on-stop", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/error-then-stop.json}
  - {engine: "reference:effectively-once-read-back", outcome: pass, experiment: experiments/error-then-stop.json}
  - {engine: "reference:effectively-once-rerun-after-error", outcome: pass, experiment: experiments/error-then-stop.json}
