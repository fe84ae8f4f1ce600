import { fetchBuild } from "./api.js";
import { createBadge, createElement, createLink, createTable, createTime } from "./dom.js";

const SHORT_DIGEST_LENGTH = 19;
const BUILD_CACHE_MS = 30_000;
const STAGES =
  "starting services hosts controls races scenarios service-restarts load healing quiet judging publishing reporting".split(
    " ",
  );

let buildCache = { key: "", failedDigests: /** @type {Set<string>} */ (new Set()) };

/** @type {Record<string, (run: RunStatus) => Content>} */
export const RUN_COLUMNS = {
  Run: (run) => [createLink("runs", run.runId), createElement("small", createTime(run.queuedAt))],
  Team: (run) => createLink("teams", run.submission.team),
  Build: (run) => createBuildName(run.submission),
};

/**
 * @param {Submission} submission
 * @returns {Content}
 */
export function createBuildName(submission) {
  const shortDigest = createElement("code", submission.buildDigest.slice(0, SHORT_DIGEST_LENGTH));
  return [
    createEngineName(submission),
    createElement("small", createLink("builds", submission.buildDigest, shortDigest)),
  ];
}

/**
 * @param {Submission} submission
 * @returns {Content}
 */
export function createEngineName(submission) {
  return [createElement("bdi", submission.engine), " ", createElement("bdi", submission.engineVersion)];
}

/**
 * @param {RunStatus} run
 * @returns {boolean} whether the cancellation is why the run has no result for its engine
 */
function isCancelled(run) {
  return run.state === "cancelled" || (run.cancelRequested && getOutcome(run) === "runner_blocked");
}

/**
 * @param {RunStatus} run
 * @returns {Outcome | undefined}
 */
function getOutcome(run) {
  return run.completion?.outcome ?? run.progress?.outcome;
}

/**
 * @param {RunStatus} run
 * @returns {HTMLElement}
 */
export function createOutcomeBadge(run) {
  return createBadge(isCancelled(run) ? "cancelled" : (getOutcome(run) ?? run.state));
}

/**
 * @param {RunStatus} run neither queued nor running
 * @returns {Content}
 */
export function createSummary(run) {
  const cancellation = run.startedAt
    ? "The run was cancelled before it could be judged, so its verdict is runner_blocked."
    : "The run was cancelled before it started.";
  return [
    isCancelled(run)
      ? cancellation
      : (run.completion?.summary ?? "The verdict is published. Its files are being stored."),
    [run.problem, ...(run.completion?.warnings ?? [])].map(
      (text) => text && createElement("p", text, { className: "notice blocked" }),
    ),
  ];
}

/**
 * @param {RunStatus} run
 * @returns {Content}
 */
export function createProgress({ progress, submission, problem, cancelRequested }) {
  return [
    progress && [
      createBadge(progress.stage, "running"),
      createElement("progress", [], { max: STAGES.length, value: countFinishedStages(progress, submission) }),
      progress.quietRemaining
        ? `${formatDuration(progress.quietRemaining)} of quiet window left`
        : `${progress.counts.effects.toLocaleString()} of ${submission.steps.toLocaleString()} effects`,
      createElement(
        "small",
        `${progress.counts.readyHosts} of ${submission.hosts} hosts ready, ` +
          `${progress.counts.provenRaces} proven races, ${progress.counts.landedFaults} faults landed`,
      ),
    ],
    cancelRequested && createElement("small", "Cancellation was requested."),
    problem && createElement("p", problem, { className: "notice blocked" }),
  ];
}

/**
 * @param {RunProgress} progress
 * @param {Submission} submission
 * @returns {number} with the finished share of the load
 */
function countFinishedStages({ stage, counts }, submission) {
  return (
    STAGES.indexOf(stage === "aborting" ? "judging" : stage) +
    (stage === "load" ? counts.effects / submission.steps : 0)
  );
}

/**
 * @param {string} duration in ISO 8601, such as PT4M59.5S
 * @returns {string} such as "4 m 59 s"
 */
function formatDuration(duration) {
  return duration
    .replace(/^PT|\.\d+/g, "")
    .replace(/[HMS]/g, " $& ")
    .toLowerCase()
    .trim();
}

/**
 * @param {RunStatus} run
 * @param {Set<string>} failedDigests
 * @returns {Content}
 */
export function createFailedBuildNotice({ submission, completion }, failedDigests) {
  return (
    failedDigests.has(submission.buildDigest) &&
    completion?.outcome !== "fail" &&
    createElement("p", ["This build failed in ", createLink("builds", submission.buildDigest, "another run"), "."], {
      className: "notice fail",
    })
  );
}

/**
 * Asks for each build's history, because the run that failed need not be among `runs`.
 * @param {RunStatus[]} runs
 * @returns {Promise<Set<string>>}
 */
export async function fetchFailedDigests(runs) {
  const key = JSON.stringify([Math.floor(Date.now() / BUILD_CACHE_MS), runs.map((run) => [run.runId, run.state])]);
  if (buildCache.key !== key) {
    /** @type {Set<string>} */
    const failedDigests = new Set();
    // One request at a time: the API limits a team's concurrent requests.
    for (const digest of new Set(runs.map((run) => run.submission.buildDigest))) {
      if ((await fetchBuild(digest)).outcome === "fail") {
        failedDigests.add(digest);
      }
    }
    buildCache = { key, failedDigests };
  }
  return buildCache.failedDigests;
}

/**
 * @param {RunStatus[]} runs
 * @param {Set<string>} failedDigests
 * @returns {HTMLElement}
 */
export function createHistoryTable(runs, failedDigests) {
  return createTable(runs, {
    ...RUN_COLUMNS,
    Outcome: (run) => [
      createOutcomeBadge(run),
      run.completion?.certifying === false && createElement("small", "not\u00a0certifying"),
    ],
    Summary: (run) => [createSummary(run), createFailedBuildNotice(run, failedDigests)],
  });
}
