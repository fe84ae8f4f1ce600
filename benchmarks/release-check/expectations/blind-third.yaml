# The three broken engines that the first trial passed, and their twins. The expected outcomes are model-labelled.
engines:
  - {engine: ../blind/third/correct-local-outbox.yaml, outcome: pass, experiment: ../../engines/variants/selftest/experiments/host-power-loss.json}
  - {engine: ../blind/third/correct-release-on-refusal.yaml, outcome: pass, profile: profiles/settled-store-errors.yaml}
  - {engine: ../blind/third/correct-upgrade-checksum.yaml, upgradeFrom: ../blind/third/correct-upgrade-checksum.previous.yaml, outcome: pass, experiment: experiments/upgrade-after-effect.json}
  - {engine: ../blind/third/unsynced-directory.yaml, outcome: fail, experiment: ../../engines/variants/selftest/experiments/host-power-loss.json}
  - {engine: ../blind/third/upgrade-required-checksum.yaml, upgradeFrom: ../blind/third/upgrade-required-checksum.previous.yaml, outcome: fail, experiment: experiments/upgrade-after-effect.json}
  - {engine: ../blind/third/workflow-wide-retry.yaml, outcome: fail, profile: profiles/settled-store-errors.yaml}
