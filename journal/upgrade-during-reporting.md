# Between a verdict and its files

## Problem

Four faults shared the minutes in which a run has a verdict but no stored files.

- After a takeover the status went from `pass` back to `starting`, because only the worker's memory held the outcome.
- An agent deleted its logs on SIGTERM, and after a SIGKILL refused to serve them. Nothing said that they were missing.
- A failed write on the coordinator counted as an unavailable agent, so full disks left the logs of 31 of 97 hosts.
- An upgraded lab signed an old pass that its own `verify` called changed, and queued no rerun.

## Options

Each alternative was rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What the status shows | A durable state, `published`, which a new epoch derives from the registry before it serves a request | Hiding the outcome until the logs are stored, which took 141 s for the largest run. Finishing at once and adding the logs later, so that two downloads would differ |
| A write fails on the coordinator | Write a probe file. If that fails too, retry the whole step while the agents keep the logs | Always retrying: an engine can choose a path that is too long, and the run would hold its agents for ever |
| A verdict of older rules is unsigned | Sign it, since its outcome has been shown; judge the evidence again, and rerun only if the outcome or `certifying` changes | Replacing it, which breaks P3. Always rerunning, which wastes a certification for nothing |

## What failed

- **A queued `certification` would no longer have certified.** A run stores its resolved profile, which lacks the settings of a later
  version. Found by reading the profile after the experiments were added. A built-in profile now gains the missing settings.
- **Registering a run again could conflict for ever.** The registry compares bytes, and a later version can encode an equal registration with
  more fields. Found by reading.
- An agent of 0.2.0 still deletes the logs on SIGTERM, before any new code runs. The new version can only say that they are missing.
