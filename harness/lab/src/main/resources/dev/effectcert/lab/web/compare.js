import { fetchBuild, fetchBuilds, fetchVerdict } from "./api.js";
import { createBadge, createElement, createLink, createSection, createSelect, createTable } from "./dom.js";
import { shortenDigest } from "./runs.js";

/** @type {Record<string, string>} */
const STATUS_CLASSES = { met: "pass", unmet: "fail" };

/** @type {Record<string, (verdict: Verdict) => Content>} */
const FIELDS = {
  Outcome: (verdict) => [createBadge(verdict.outcome), createElement("small", createLink("runs", verdict.runId))],
  Guarantee: (verdict) => verdict.guarantee,
  Profile: (verdict) => createElement("bdi", verdict.profile),
  Seed: (verdict) => verdict.seed,
  "Rules version": (verdict) => String(verdict.rulesVersion ?? 1),
  "Experiments landed": (verdict) => (verdict.counts.experiments ?? 0).toLocaleString(),
  "Explained repeats": (verdict) => verdict.coverage.explainedRepeatCount.toLocaleString(),
  "Avoidable repeats": (verdict) => verdict.coverage.avoidableRepeatCount?.toLocaleString(),
};

/**
 * @param {Record<string, string>} digests of the builds `before` and `after`, as far as they are chosen
 * @returns {Promise<HTMLElement[]>}
 */
export async function loadCompareView(digests) {
  const { before, after } = digests;
  return [
    document.getElementById("compare") ?? (await loadBuildChoice(digests)),
    ...(before && after ? [document.getElementById("comparison") ?? (await loadComparison(before, after))] : []),
  ];
}

/**
 * @param {Record<string, string>} digests
 * @returns {Promise<HTMLElement>}
 */
async function loadBuildChoice(digests) {
  const labels = Object.fromEntries([
    ...Object.values(digests).map((digest) => [digest, shortenDigest(digest)]),
    ...(await fetchBuilds({})).map(({ submission: { buildDigest, team, engine, engineVersion = "" } }) => [
      buildDigest,
      `${engine} ${engineVersion} (${team}, ${shortenDigest(buildDigest)})`,
    ]),
  ]);
  return createSection(
    "compare",
    "Compare two builds",
    Object.entries({ before: "Before", after: "After" }).map(([side, caption]) => {
      const select = createSelect({ "": "", ...labels }, digests[side]);
      select.addEventListener("change", () => {
        // In a new history entry, Back would restore this select with its changed value.
        location.replace(`#/compare?${new URLSearchParams({ ...digests, [side]: select.value })}`);
      });
      return createElement("label", [caption, select]);
    }),
  );
}

/**
 * A cancelled run was cut short, so its unmet requirements would look like changes of the build.
 * @param {string} buildDigest
 * @returns {Promise<Verdict | undefined>} that of the newest run with the build's outcome, a certifying one if possible
 */
async function fetchDecisiveVerdict(buildDigest) {
  const { outcome, runs } = await fetchBuild(buildDigest);
  const candidates = runs.filter(
    ({ completion, cancelRequested }) => completion && completion.outcome === outcome && !cancelRequested,
  );
  const run = candidates.find(({ completion }) => completion?.certifying) ?? candidates[0];
  return run && fetchVerdict(run.runId);
}

/**
 * @param {string} beforeDigest
 * @param {string} afterDigest
 * @returns {Promise<HTMLElement>}
 */
async function loadComparison(beforeDigest, afterDigest) {
  const [before, after] = await Promise.all([beforeDigest, afterDigest].map(fetchDecisiveVerdict));
  if (!before || !after) {
    return createSection("no-comparison", "No comparison yet", [
      "Each build needs a finished run that was not cancelled, and a failed build a failed one. See the runs of ",
      createLink("builds", before ? afterDigest : beforeDigest, `the build ${before ? "After" : "Before"}`),
      ".",
    ]);
  }
  const ids = new Set([...after.requirements, ...before.requirements].map((result) => result.id));
  const changedIds = [...ids].filter((id) => findResult(before, id)?.reason !== findResult(after, id)?.reason);
  return createSection("comparison", `Requirements: ${changedIds.length} of ${ids.size} changed`, [
    createTable(changedIds, {
      Requirement: (id) => id,
      Before: (id) => describeResult(findResult(before, id)),
      After: (id) => describeResult(findResult(after, id)),
    }),
    createElement("h2", "Runs"),
    createTable(Object.entries(FIELDS), {
      "": ([name]) => name,
      Before: ([, getContent]) => getContent(before),
      After: ([, getContent]) => getContent(after),
    }),
    createElement("p", [
      "To compare each experiment, fetch both runs and run ",
      createElement("code", `effectcert compare runs/${before.runId} runs/${after.runId}`),
      ".",
    ]),
  ]);
}

/**
 * @param {Verdict} verdict
 * @param {string} requirementId
 * @returns {RequirementResult | undefined}
 */
function findResult(verdict, requirementId) {
  return verdict.requirements.find((result) => result.id === requirementId);
}

/**
 * @param {RequirementResult | undefined} result
 * @returns {Content}
 */
function describeResult(result) {
  if (!result) {
    return "Not a requirement of that run.";
  }
  return [
    createBadge(result.status, STATUS_CLASSES[result.status]),
    ` ${result.reason}`,
    createElement("small", result.findings[0]?.message),
  ];
}
