# A defect that needs a child workflow, and its correct twin.
engines:
  - {engine: "reference:random-child-id", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/crash-during-child.json}
  - {engine: "reference:derived-child-id", outcome: pass, experiment: experiments/crash-during-child.json}
