# A skew needs libfaketime only in the hosts.
engines:
  - {engine: "reference:host-clock-lease-unshiftable-store", outcome: blocked, requirement: single-effect, reason: undeclared-setting, experiment: experiments/skew-behind.json}
