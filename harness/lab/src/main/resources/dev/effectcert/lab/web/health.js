import { ApiError, describeError, fetchLab, fetchNodes } from "./api.js";
import { getActiveUrl, listCoordinatorUrls, setActiveUrl } from "./connection.js";
import { createBadge, createElement, createSection, createTable, getElement, updateChildren } from "./dom.js";

const BYTES_PER_GIB = 2 ** 30;
const MAX_NAMED_NODES = 6;

/**
 * Finds the active coordinator, and sends all further requests to it.
 * @param {string[]} coordinatorUrls
 * @returns {Promise<Health>} with `failures` if none of `coordinatorUrls` is active
 */
async function findActiveCoordinator(coordinatorUrls) {
  try {
    const { url, lab } = await Promise.any(coordinatorUrls.map(async (url) => ({ url, lab: await fetchLab(url) })));
    setActiveUrl(url);
    return { lab, survey: lab };
  } catch (error) {
    const { errors } = /** @type {AggregateError} */ (error);
    return { failures: coordinatorUrls.map((url, index) => ({ url, error: errors[index] })) };
  }
}

/**
 * @param {Health} previous
 * @returns {Promise<Health>}
 */
export async function fetchHealth(previous) {
  if (previous.lab) {
    return findActiveCoordinator([getActiveUrl()]);
  }
  const health = await findActiveCoordinator(listCoordinatorUrls());
  const standbys = health.failures?.filter(({ error }) => error instanceof ApiError && error.status === 503) ?? [];
  return health.lab
    ? health
    : { ...health, survey: await Promise.any(standbys.map(({ url }) => fetchNodes(url))).catch(() => undefined) };
}

/**
 * @param {Health} health
 * @returns {boolean} whether a coordinator refused the token, and no other accepted it
 */
export function isTokenRefused({ failures = [] }) {
  const refusals = failures.map(({ error }) => error).filter((error) => error instanceof ApiError);
  return refusals.length > 0 && refusals.every((error) => error.status === 401);
}

/**
 * Updates the navigation bar and the outage notice.
 * @param {Health} health
 */
export function showHealth(health) {
  const { lab, survey, failures } = health;
  updateChildren(getElement("health"), survey || failures ? [createHealthBadge(survey?.nodes)] : []);
  getElement("load").textContent = lab ? `${lab.runningRuns} running and ${lab.queuedRuns} queued in the lab` : "";
  getElement("caller").textContent = lab ? `${lab.caller} on ${lab.coordinator}` : "";
  getElement("outage").hidden = !failures && !lab?.problem;
  updateChildren(getElement("outage"), [createElement("div", describeOutage(health))]);
}

/**
 * @param {NodeStatus[] | undefined} nodes
 * @returns {HTMLElement}
 */
function createHealthBadge(nodes) {
  const healthyCount = nodes?.filter((node) => node.healthy).length;
  return nodes
    ? createBadge(
        `${healthyCount} of ${nodes.length} nodes healthy`,
        healthyCount === nodes.length ? "healthy" : "unhealthy",
      )
    : createBadge("health unknown", "unhealthy");
}

/**
 * @param {Health} health
 * @returns {Content}
 */
function describeOutage({ lab, survey, failures }) {
  if (!failures) {
    return lab?.problem && describeError(lab.problem);
  }
  const unhealthy = survey?.nodes.filter((node) => !node.healthy).map(({ name, state }) => `${name} (${state})`) ?? [];
  return [
    createElement("strong", "This page reaches no active coordinator."),
    " Its runs are not current, and it keeps retrying. The lab keeps every run that it has accepted.",
    unhealthy.length > 0 &&
      createElement("div", [
        `Unhealthy: ${unhealthy.slice(0, MAX_NAMED_NODES).join(", ")}`,
        unhealthy.length > MAX_NAMED_NODES && `, and ${unhealthy.length - MAX_NAMED_NODES} more`,
        ".",
      ]),
    // A browser that does not trust a coordinator's certificate says so only when the link is opened.
    failures.map(({ url, error }) =>
      createElement("small", [
        createElement("a", url, { href: url + location.hash }),
        ` ${error instanceof ApiError ? describeError(error) : "No answer."}`,
      ]),
    ),
  ];
}

/**
 * @param {Health} health
 * @returns {HTMLElement[]}
 */
export function createNodeView({ lab, survey }) {
  if (!survey) {
    return [createSection("nodes", "Nodes", "Their health is unknown until a coordinator answers.")];
  }
  return [
    createSection("nodes", "Nodes", [
      createElement("small", `As ${survey.coordinator} reaches them.`),
      createNodeTable(survey.nodes),
    ]),
    ...(lab ? [createSection("storage", "Storage", createStorageTable(lab.storage))] : []),
  ];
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
      "Free disk": ({ freeDiskBytes }) => freeDiskBytes !== undefined && formatGib(freeDiskBytes),
      "In use": ({ used, capacity }) =>
        used && capacity && `${used.hosts} of ${capacity.hosts} hosts, ${used.runs} of ${capacity.runs} runs`,
    },
  );
}

/**
 * @param {StorageUsage[]} storage
 * @returns {HTMLElement}
 */
function createStorageTable(storage) {
  return createTable(storage, {
    Team: (usage) => usage.team,
    Builds: (usage) => formatGib(usage.buildBytes),
    Results: (usage) => formatGib(usage.resultBytes),
    Limit: (usage) => formatGib(usage.limitBytes),
  });
}

/**
 * @param {number} byteCount
 * @returns {string}
 */
function formatGib(byteCount) {
  return `${(byteCount / BYTES_PER_GIB).toFixed(1)} GiB`;
}
