import { fetchRuns } from "./api.js";
import { createElement, createSection, createTable } from "./dom.js";
import { createHistoryTable, createProgress, RUN_COLUMNS } from "./runs.js";

const HISTORY_PAGE_SIZE = "25";
const MAX_PAGE_SIZE = "1000";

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
  queued.runs.sort((left, right) => (left.queuePosition ?? 0) - (right.queuePosition ?? 0));
  return [
    createSection("running", "Running", createTable(running.runs, { ...RUN_COLUMNS, Progress: createProgress })),
    createSection(
      "queue",
      "Queue",
      createTable(queued.runs, {
        ...RUN_COLUMNS,
        Profile: (run) => `${run.submission.profile}, ${run.submission.hosts} hosts`,
        Position: (run) => [run.queuePosition !== undefined && `No. ${run.queuePosition}`, createProgress(run)],
      }),
    ),
    createSection("history", "History", [
      createHistoryTable(history.runs, history.failedBuildDigests),
      createElement("p", [
        createPageLink("Newest runs", {}),
        history.nextBefore && [" · ", createPageLink("Older runs", { before: history.nextBefore })],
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
  return createElement("a", label, { href: `${location.hash.split("?")[0] || "#/"}?${new URLSearchParams(paging)}` });
}
