# The outcome of each engine under the thorough profile. The quick profile does not reliably trigger these defects.
engines:
  - {engine: "reference:refused-resend-rerun", outcome: fail, requirement: single-effect, reason: repeated-effect}
  - {engine: "reference:refused-resend-dropped", outcome: fail, requirement: no-lost-effect, reason: lost-effect}
  - {engine: "reference:uncommitted-retry-id", outcome: fail, requirement: single-effect, reason: repeated-effect}
  - {engine: "reference:check-then-commit", outcome: fail, requirement: single-effect, reason: repeated-effect}
  - {engine: "reference:slow-commit-new-id", outcome: fail, requirement: single-effect, reason: repeated-effect}
  - {engine: "reference:truncated-history", outcome: fail, requirement: single-effect, reason: repeated-effect}
  - {engine: "reference:unseparated-logical-id", outcome: fail, requirement: stable-identity, reason: shared-logical-id}
  - {engine: "reference:expired-outbox", outcome: fail, requirement: single-effect, reason: repeated-effect}
