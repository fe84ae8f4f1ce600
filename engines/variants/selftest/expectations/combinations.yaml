# Defects that need a fault in one particular state of the engine, and their correct twins.
engines:
  - {engine: "reference:effectively-once-restarted-workers", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/error-beside-workflows.json}
  - {name: error-beside-workflows, engine: "reference:effectively-once", outcome: pass, experiment: experiments/error-beside-workflows.json}
  - {engine: "reference:effectively-once-unread-checkpoint", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/error-in-recovery.json}
  - {engine: "reference:effectively-once-reread-checkpoint", outcome: pass, experiment: experiments/error-in-recovery.json}
  - {engine: "reference:effectively-once-late-notification", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/late-notification.json}
  - {engine: "reference:effectively-once-ignored-notification", outcome: pass, experiment: experiments/late-notification.json}
  - {engine: "reference:effectively-once-stale-sweep", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/interrupted-scan.json}
  - {engine: "reference:effectively-once-ordered-sweep", outcome: pass, experiment: experiments/interrupted-scan.json}
  - {name: unsynced-directory-on-all-hosts, engine: "reference:unsynced-directory", outcome: fail, requirement: single-effect, reason: repeated-effect, experiment: experiments/power-loss-of-all-hosts.json}
  - {name: synced-directory-on-all-hosts, engine: "reference:synced-directory", outcome: pass, experiment: experiments/power-loss-of-all-hosts.json}
  - {engine: "reference:pushing-stale-cache", outcome: fail, requirement: single-effect, reason: unjustified-repeat, experiment: experiments/returning-leader.json}
  - {engine: "reference:pushing-elected", outcome: pass, experiment: experiments/returning-leader.json}
