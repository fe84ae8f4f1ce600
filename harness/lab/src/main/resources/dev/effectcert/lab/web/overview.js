import { fetchRuns } from "./api.js";
import { createElement, createSection, createTable } from "./dom.js";
import { createHistoryTable, createProgress, RUN_COLUMNS } from "./runs.js";

const HISTORY_PAGE_SIZE = "25";
const MAX_PAGE_SIZE = "1000";

/** @type {Record<string, (run: RunStatus) => Content>} */
const ACTIVE_RUN_COLUMNS = {
  ...RUN_COLUMNS,
  Profile: ({ submission }) => [
    createElement("bdi", submission.profile),
    createElement("small", `${submission.hosts} hosts`),
  ],
};

/**
 * @param {string} team
 * @param {Record<string, string>} paging
 * @returns {Promise<HTMLElement[]>}
 */
export async function loadTeamView(team, paging) {
  return [createElement("section", createElement("h1", `Team ${team}`)), ...(await loadRunSections({ team }, paging))];
}

/**
 * @param {Record<string, string>} filter
 * @param {Record<string, string>} paging
 * @returns {Promise<HTMLElement[]>}
 */
export async function loadRunSections(filter, paging) {
  // In the order of a run's life cycle, so that a run which changes state meanwhile is in at least one list.
  const queued = await fetchRuns({ ...filter, state: "queued", limit: MAX_PAGE_SIZE });
  const running = await fetchRuns({ ...filter, state: "running", limit: MAX_PAGE_SIZE });
  const history = await fetchRuns({
    ...filter,
    ended: "true",
    ...paging,
    limit: HISTORY_PAGE_SIZE,
  });
  if (!paging.before && [queued, running, history].every(({ runs }) => runs.length === 0)) {
    const link = createElement("a", "Submit a build", { href: "#/submit" });
    return [
      createSection("history", "No runs yet", [
        link,
        " here, or with ",
        createElement("code", "effectcert submit"),
        ".",
      ]),
    ];
  }
  queued.runs.sort((left, right) => (left.queuePosition ?? 0) - (right.queuePosition ?? 0));
  return [
    createSection(
      "running",
      `Running (${running.runs.length})`,
      createTable(running.runs, { ...ACTIVE_RUN_COLUMNS, Progress: createProgress }),
    ),
    createSection(
      "queue",
      `Queue (${queued.runs.length})`,
      createTable(queued.runs, {
        ...ACTIVE_RUN_COLUMNS,
        Position: (run) => [run.queuePosition !== undefined && `No. ${run.queuePosition}`, createProgress(run)],
      }),
    ),
    createSection("history", "History", [
      createHistoryTable(history.runs, history.failedBuildDigests),
      createElement("p", [
        paging.before && createPageLink("Newest runs", {}),
        history.nextBefore && createPageLink("Older runs", { before: history.nextBefore }),
      ]),
    ]),
  ];
}

/**
 * @param {string} label
 * @param {Record<string, string>} paging
 * @returns {HTMLElement}
 */
function createPageLink(label, paging) {
  return createElement("a", label, {
    className: "button",
    href: `${location.hash.split("?")[0] || "#/"}?${new URLSearchParams(paging)}`,
  });
}
