import { fetchRuns } from "./api.js";
import { createBadge, createElement, createSection, createTable } from "./dom.js";
import { createHistoryTable, createProgress, fetchFailedDigests, RUN_COLUMNS } from "./runs.js";

const HISTORY_PAGE_SIZE = "25";
const MAX_PAGE_SIZE = "1000";
const BYTES_PER_GIB = 2 ** 30;

/**
 * @param {LabStatus} lab
 * @param {Record<string, string>} paging
 * @returns {Promise<HTMLElement[]>}
 */
export async function loadLabView(lab, paging) {
  const healthyCount = lab.nodes.filter((node) => node.healthy).length;
  return [
    createElement(
      "section",
      [
        createBadge(
          `${healthyCount} of ${lab.nodes.length} nodes healthy`,
          healthyCount === lab.nodes.length ? "healthy" : "unhealthy",
        ),
        ` ${lab.runningRuns} running and ${lab.queuedRuns} queued, over all teams`,
      ],
      { id: "health" },
    ),
    ...(await loadRunSections({}, paging)),
    createSection("nodes", "Nodes", createNodeTable(lab.nodes)),
  ];
}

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
async function loadRunSections(filter, paging) {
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
      createHistoryTable(history.runs, await fetchFailedDigests(history.runs)),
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

/**
 * @param {NodeStatus[]} nodes
 * @returns {HTMLElement}
 */
function createNodeTable(nodes) {
  return createTable(
    nodes.toSorted((left, right) => Number(left.healthy) - Number(right.healthy)),
    {
      Node: (node) => node.name,
      Role: (node) => node.role,
      State: (node) => createBadge(node.state, node.healthy ? "healthy" : "unhealthy"),
      "Free disk": ({ freeDiskBytes }) =>
        freeDiskBytes !== undefined && `${(freeDiskBytes / BYTES_PER_GIB).toFixed(1)} GiB`,
      "In use": ({ used, capacity }) =>
        used && capacity && `${used.hosts} of ${capacity.hosts} hosts, ${used.runs} of ${capacity.runs} runs`,
    },
  );
}
