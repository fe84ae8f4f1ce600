# Resends while the harness rejects the write that would end them, and resends that outlast those errors.
engines:
  - {engine: "reference:outbox-relay", outcome: pass, experiment: experiments/rejected-mark.json}
  - {engine: "reference:outbox-relay-ignored-mark", outcome: fail, requirement: bounded-redelivery, reason: endless-redelivery, experiment: experiments/rejected-mark.json}
