import { createButton } from "./actions.js";
import { fetchFiles, fetchRun, fetchRuns, fetchVerdict, sendRequest } from "./api.js";
import { createDefinitions, createElement, createLink, createSection, createTable, createTime } from "./dom.js";
import {
  createEngineName,
  createFailedBuildNotice,
  createOutcomeBadge,
  createProgress,
  createSummary,
  isCancelled,
} from "./runs.js";

const REPORT_FILE = "report.html";
const CERTIFICATE_FILE = "certificate.signed";
const MAX_VIEWED_BYTES = 1 << 20;

/**
 * @param {string} runId
 * @param {string} [path] the file to show, in the run's output directory
 * @returns {Promise<HTMLElement[]>}
 */
export async function loadRunView(runId, path) {
  const run = await fetchRun(runId);
  const { failedBuildDigests } = await fetchRuns({ buildDigest: run.submission.buildDigest, limit: "1" });
  const isActive = run.state === "queued" || run.state === "running";
  const summary = createElement(
    "section",
    [
      createElement("h1", [createOutcomeBadge(run), " ", createEngineName(run.submission)]),
      createElement("div", isActive ? createProgress(run) : createSummary(run)),
      createFailedBuildNotice(run, failedBuildDigests),
      createProperties(run),
      isActive && !run.cancelRequested && createButton("Cancel run", () => cancelRun(runId)),
    ],
    { id: "run" },
  );
  if (!run.completion) {
    return [summary];
  }
  // A finished run's files never change, so their sections are loaded once.
  const files = document.getElementById("files") ?? (await loadFileSection(run));
  return path
    ? [summary, files, document.getElementById("viewer") ?? (await loadViewer(runId, path))]
    : [summary, files];
}

/**
 * @param {RunStatus} run
 * @returns {HTMLElement}
 */
function createProperties(run) {
  const { submission, completion } = run;
  return createDefinitions({
    Run: run.runId,
    Team: createLink("teams", submission.team),
    Build: createLink("builds", submission.buildDigest, createElement("code", submission.buildDigest)),
    Profile: [createElement("bdi", submission.profile), completion?.certifying === false && " (not certifying)"],
    Seed: submission.seed,
    "Queue position": run.queuePosition?.toString(),
    Queued: createTime(run.queuedAt),
    Started: createTime(run.startedAt),
    Finished: createTime(completion?.finishedAt),
    "Rerun of": run.rerunOf && createLink("runs", run.rerunOf),
    "Rerun as": completion?.rerunId && createLink("runs", completion.rerunId),
    "Abort cause": completion?.abortCause && createElement("code", completion.abortCause),
  });
}

/**
 * @param {RunStatus} run
 * @returns {Promise<HTMLElement>}
 */
async function loadFileSection(run) {
  const { runId, evidencePurged } = run;
  const files = await fetchFiles(runId);
  if (files.length === 0) {
    return createSection("files", "Results", "The lab has no files of this run.");
  }
  const paths = files.map((file) => file.path);
  return createSection("files", "Results", [
    paths.includes("verdict.json") && !isCancelled(run) && describeVerdict(await fetchVerdict(runId)),
    createFileLink("View report", runId, REPORT_FILE),
    paths.includes(CERTIFICATE_FILE) &&
      createButton(`Download ${CERTIFICATE_FILE}`, () => downloadFile(runId, `files/${CERTIFICATE_FILE}`)),
    createButton("Download reports.zip", () => downloadFile(runId, "reports.zip")),
    evidencePurged
      ? "The evidence and logs were purged."
      : createButton("Download evidence.zip", () => downloadFile(runId, "evidence.zip")),
    createElement("p", [
      "To check the verdict, extract both archives into one directory and run ",
      createElement("code", "effectcert verify DIR --public-key FILE"),
      ", with the public key that the lab's operator gave you.",
    ]),
    createElement("details", [
      createElement("summary", `${files.length} files and logs`),
      createTable(files, {
        File: (file) => createElement("bdi", file.path),
        Bytes: (file) => file.bytes.toLocaleString(),
        Actions: ({ path }) => [
          createFileLink("View", runId, path),
          createButton("Download", () => downloadFile(runId, `files/${path}`)),
        ],
      }),
    ]),
  ]);
}

/**
 * @param {Verdict} verdict
 * @returns {Content}
 */
function describeVerdict({ counts, coverage, diagnosis }) {
  const taskCount = coverage.tasks?.total;
  return [
    diagnosis && createElement("p", diagnosis.duplicates.message),
    diagnosis?.causes.map((cause) =>
      createElement(
        "div",
        [
          createElement("strong", cause.description),
          createDefinitions({
            Whose: cause.partyName,
            Example: cause.example && createElement("pre", cause.example, { className: "example" }),
            "Next step": cause.nextStep,
          }),
        ],
        { className: "cause" },
      ),
    ),
    createElement("p", [
      `Experiments landed: ${(counts.experiments ?? 0).toLocaleString()}.`,
      taskCount !== undefined && ` Tasks: ${taskCount.toLocaleString()}.`,
    ]),
  ];
}

/** @param {string} runId */
async function cancelRun(runId) {
  if (confirm(`Cancel run ${runId}?`)) {
    await sendRequest(["runs", runId, "cancel"], { method: "POST" });
  }
}

/**
 * @param {string} runId
 * @param {string} path below the run's URL
 * @returns {Promise<Blob>}
 */
async function fetchBlob(runId, path) {
  return (await sendRequest(["runs", runId, ...path.split("/")])).blob();
}

/**
 * A link cannot send the Authorization header, so the file goes through a blob.
 * @param {string} runId
 * @param {string} path below the run's URL
 */
async function downloadFile(runId, path) {
  const href = URL.createObjectURL(new Blob([await fetchBlob(runId, path)], { type: "application/octet-stream" }));
  createElement("a", [], { href, download: `${runId}-${path.split("/").at(-1)}` }).click();
  URL.revokeObjectURL(href);
}

/**
 * @param {string} label
 * @param {string} runId
 * @param {string} path in the run's output directory
 * @returns {HTMLElement}
 */
function createFileLink(label, runId, path) {
  return createElement("a", label, {
    className: "button",
    href: `#/runs/${encodeURIComponent(runId)}?${new URLSearchParams({ file: path })}`,
  });
}

/**
 * @param {string} runId
 * @param {string} path in the run's output directory
 * @returns {Promise<HTMLElement>}
 */
async function loadViewer(runId, path) {
  const blob = await fetchBlob(runId, `files/${path}`);
  const content =
    path === REPORT_FILE
      ? createReportFrame(await blob.text())
      : [
          blob.size > MAX_VIEWED_BYTES && createElement("small", "Only the last MiB is shown."),
          createElement("pre", await blob.slice(-MAX_VIEWED_BYTES).text()),
        ];
  const viewer = createSection("viewer", path, createElement("div", content));
  requestAnimationFrame(() => viewer.scrollIntoView());
  return viewer;
}

/**
 * A srcdoc or blob frame would inherit this page's policy, which forbids the report's inline styles. The policy of
 * frame.html allows those and nothing else, and the sandbox forbids scripts too.
 * @param {string} html
 * @returns {HTMLElement}
 */
function createReportFrame(html) {
  const frame = createElement("iframe", [], { src: "frame.html", title: REPORT_FILE });
  frame.sandbox.add("allow-same-origin");
  frame.addEventListener("load", () => {
    if (frame.contentDocument) {
      frame.contentDocument.documentElement.innerHTML = html;
    }
  });
  return frame;
}
