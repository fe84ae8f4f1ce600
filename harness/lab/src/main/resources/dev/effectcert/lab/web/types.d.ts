// The fields that the page reads from the records in dev.effectcert.lab.api.
type Outcome = "pass" | "fail" | "blocked" | "runner_blocked";
interface Capacity {
  hosts: number;
  runs: number;
}
interface NodeStatus {
  name: string;
  role: string;
  healthy: boolean;
  state: string;
  freeDiskBytes?: number;
  capacity?: Capacity;
  used?: Capacity;
}
interface LabStatus {
  caller: string;
  coordinator: string;
  queuedRuns: number;
  runningRuns: number;
  nodes: NodeStatus[];
}
interface Submission {
  team: string;
  engine: string;
  engineVersion?: string;
  buildDigest: string;
  profile: string;
  hosts: number;
  steps: number;
  seed: string;
}
interface RunProgress {
  stage: string;
  counts: { readyHosts: number; effects: number; provenRaces: number; landedFaults: number };
  quietRemaining?: string;
  outcome?: Outcome;
}
interface Completion {
  finishedAt: string;
  outcome: Outcome;
  certifying: boolean;
  summary: string;
  abortCause?: string;
  rerunId?: string;
  warnings?: string[];
}
interface RunStatus {
  runId: string;
  state: "queued" | "running" | "published" | "finished" | "cancelled";
  submission: Submission;
  queuedAt: string;
  rerunOf?: string;
  queuePosition?: number;
  startedAt?: string;
  progress?: RunProgress;
  problem?: string;
  cancelRequested: boolean;
  completion?: Completion;
  evidencePurged: boolean;
}
interface RunPage {
  runs: RunStatus[];
  nextBefore?: string;
}
interface BuildHistory {
  buildDigest: string;
  outcome?: Outcome;
  runs: RunStatus[];
}
interface BuildSummary {
  submission: Submission;
  lastQueuedAt: string;
  runCount: number;
  outcome?: Outcome;
  certified: boolean;
}
interface ResultFile {
  path: string;
  bytes: number;
}

/** A string becomes a text node. The other values that are not nodes are left out. */
type Content = Node | string | false | undefined | Content[];
