import { createBadge, createElement, createLink, createTable, createTime } from "./dom.js";

const SHORT_DIGEST_LENGTH = 19;
const MS_PER_MINUTE = 60_000;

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
  const shortDigest = createElement("code", shortenDigest(submission.buildDigest));
  return [
    createEngineName(submission),
    createElement("small", createLink("builds", submission.buildDigest, shortDigest)),
  ];
}

/**
 * @param {string} digest
 * @returns {string}
 */
export function shortenDigest(digest) {
  return digest.slice(0, SHORT_DIGEST_LENGTH);
}

/**
 * @param {Submission | BuildPreview} submission
 * @returns {Content}
 */
export function createEngineName(submission) {
  return [createElement("bdi", submission.engine), " ", createElement("bdi", submission.engineVersion)];
}

/**
 * @param {RunStatus} run
 * @returns {boolean} whether the cancellation is why the run has no result for its engine
 */
export function isCancelled(run) {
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
  return [
    isCancelled(run)
      ? describeCancellation(run)
      : [
          run.completion?.summary ?? "The verdict is published. Its files are being stored.",
          run.cancelRequested && createElement("small", `${describeCanceller(run)} cancelled this run.`),
        ],
    [run.problem, ...(run.completion?.warnings ?? [])].map(
      (text) => text && createElement("p", text, { className: "notice blocked" }),
    ),
  ];
}

/**
 * @param {RunStatus} run
 * @returns {string}
 */
function describeCancellation(run) {
  if (run.state === "cancelled" && run.problem) {
    return "The lab cancelled this run.";
  }
  return run.startedAt
    ? `${describeCanceller(run)} cancelled this run before it could be judged, so its verdict is runner_blocked.`
    : `${describeCanceller(run)} cancelled this run before it started.`;
}

/**
 * @param {RunStatus} run
 * @returns {string} the subject of a sentence
 */
function describeCanceller({ cancelledBy }) {
  if (cancelledBy === undefined) {
    // Releases before 0.5.0 did not record it.
    return "Its team or the operator";
  }
  // A team's name has no space.
  if (cancelledBy.startsWith("the lab, ")) {
    return `T${cancelledBy.slice(1)},`;
  }
  return cancelledBy === "admin" ? "The operator (admin)" : `Team ${cancelledBy}`;
}

/**
 * @param {RunStatus} run
 * @returns {Content}
 */
export function createProgress(run) {
  const { progress, submission, problem, cancelRequested, state, estimate } = run;
  return [
    progress && [
      createBadge(progress.stage, "running"),
      createProgressBar(estimate),
      createElement(
        "small",
        `${progress.counts.readyHosts} of ${submission.hosts} hosts ready, ` +
          `${progress.counts.effects.toLocaleString()} of ${submission.steps.toLocaleString()} effects, ` +
          `${progress.counts.provenRaces} proven races, ${progress.counts.landedFaults} faults landed`,
      ),
      progress.counts.experiments && createElement("small", describeExperiments(progress.counts.experiments)),
      progress.provisionalViolation &&
        createElement("p", `Provisional violation: ${progress.provisionalViolation.message}`, {
          className: "notice fail",
        }),
    ],
    state === "queued" &&
      estimate && [
        createElement("small", ["Expected start: ", createTime(estimate.start)]),
        estimate.end && createElement("small", ["Expected verdict: ", createTime(estimate.end)]),
      ],
    cancelRequested && createElement("small", `${describeCanceller(run)} asked to cancel this run.`),
    problem && createElement("p", problem, { className: "notice blocked" }),
  ];
}

/** @param {ExperimentCounts} counts */
function describeExperiments({ finished, planned, cells }) {
  // Each cell is a task, and so is the main deployment.
  return `${finished.toLocaleString()} of ${planned.toLocaleString()} experiments, ${(cells + 1).toLocaleString()} tasks started`;
}

/**
 * @param {Estimate | undefined} estimate
 * @returns {Content} the elapsed share of the whole run, and the remaining time
 */
function createProgressBar(estimate) {
  if (!estimate?.end) {
    return [createElement("progress", []), createElement("span", "no estimate yet")];
  }
  const startMs = Date.parse(estimate.start);
  const endMs = Date.parse(estimate.end);
  const remainingMinutes = Math.round((endMs - Date.now()) / MS_PER_MINUTE);
  return [
    createElement("progress", [], { max: endMs - startMs, value: Date.now() - startMs }),
    createElement("span", describeRemainingTime(remainingMinutes)),
  ];
}

/**
 * @param {number} minutes
 * @returns {string}
 */
function describeRemainingTime(minutes) {
  if (minutes < 0) {
    return `${-minutes} min longer than expected`;
  }
  return minutes === 0 ? "under a minute left" : `about ${minutes} min left`;
}

/**
 * @param {RunStatus} run
 * @param {string[]} failedDigests
 * @returns {Content}
 */
export function createFailedBuildNotice({ submission, completion }, failedDigests) {
  return (
    failedDigests.includes(submission.buildDigest) &&
    completion?.outcome !== "fail" &&
    createElement("p", ["This build failed in ", createLink("builds", submission.buildDigest, "another run"), "."], {
      className: "notice fail",
    })
  );
}

/**
 * @param {RunStatus[]} runs
 * @param {string[]} failedDigests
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
