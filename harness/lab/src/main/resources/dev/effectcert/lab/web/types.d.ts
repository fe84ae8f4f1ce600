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
interface NodeSurvey {
  coordinator: string;
  nodes: NodeStatus[];
}
interface StorageUsage {
  team: string;
  buildBytes: number;
  resultBytes: number;
  limitBytes: number;
}
interface LabStatus extends NodeSurvey {
  caller: string;
  queuedRuns: number;
  runningRuns: number;
  storage: StorageUsage[];
  problem?: string;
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
  counts: {
    readyHosts: number;
    effects: number;
    provenRaces: number;
    landedFaults: number;
    experiments?: ExperimentCounts;
  };
  provisionalViolation?: { message: string };
  outcome?: Outcome;
}
interface ExperimentCounts {
  finished: number;
  planned: number;
  cells: number;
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
interface Estimate {
  start: string;
  end?: string;
}
interface RunStatus {
  runId: string;
  state: "queued" | "running" | "published" | "finished" | "cancelled";
  submission: Submission;
  queuedAt: string;
  rerunOf?: string;
  queuePosition?: number;
  estimate?: Estimate;
  startedAt?: string;
  progress?: RunProgress;
  problem?: string;
  cancelRequested: boolean;
  cancelledBy?: string;
  completion?: Completion;
  evidencePurged: boolean;
}
interface RunPage {
  runs: RunStatus[];
  nextBefore?: string;
  failedBuildDigests: string[];
}
interface BuildHistory {
  buildDigest: string;
  outcome?: Outcome;
  certified: boolean;
  runs: RunStatus[];
  undecidedFindings: string[];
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
interface BuildPreview {
  engine: string;
  engineVersion?: string;
  paths: string[];
  omittedPaths: string[];
  archivePaths: string[];
  checkedArchivePaths: string[];
  credentialPattern: string;
  byteCount: number;
  profiles: ProfileOffer[];
}
interface ProfileOffer {
  profile: string;
  estimate?: { duration: string; coreHours: number; experimentCount: number };
  refusal?: string;
}
interface RunRequest {
  buildId: string;
  profile: string | undefined;
  seed: string | null;
  idempotencyKey: string;
}

// The fields of verdict.json. The optional ones are absent from those of earlier releases.
interface RequirementResult {
  id: string;
  status: string;
  reason: string;
  findings: { message: string }[];
}
interface Verdict {
  runId: string;
  outcome: Outcome;
  guarantee: string;
  profile: string;
  seed: string;
  rulesVersion?: number;
  requirements: RequirementResult[];
  counts: { experiments?: number };
  coverage: { explainedRepeatCount: number; avoidableRepeatCount?: number; tasks?: { total: number } };
  diagnosis?: {
    duplicates: { message: string };
    causes: { description: string; partyName: string; example?: string; nextStep: string }[];
  };
}

/** What the last check of the lab found. It is empty before the first. */
interface Health {
  /** From the active coordinator. */
  lab?: LabStatus;
  /** From the active coordinator or, in an outage, from any other. */
  survey?: NodeSurvey;
  /** Present if no coordinator that was asked is active. */
  failures?: { url: string; error: unknown }[];
}

interface Route {
  view: string;
  id: string;
  parameters: Record<string, string>;
}

interface TarEntry {
  path: string;
  /** The entry that holds the content, which for a hard link is another. */
  contentPath: string;
  headers: Blob;
  /** With its padding. */
  content: Blob;
}

/** A string becomes a text node. The other values that are not nodes are left out. */
type Content = Node | string | false | undefined | Content[];
