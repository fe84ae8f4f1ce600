import { getActiveUrl, getFailoverSignal } from "./connection.js";

const TOKEN_KEY = "effectcert.token";
const JSON_TIMEOUT_MS = 30_000;
// With the refresh interval, this bounds the age of the health that the page shows.
const LAB_TIMEOUT_MS = 3000;
// The coordinator itself waits 2 s for a silent node.
const NODES_TIMEOUT_MS = 5000;

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {unknown} error
 * @returns {string} a sentence
 */
export function describeError(error) {
  const message = error instanceof Error ? error.message : String(error);
  return message.charAt(0).toUpperCase() + message.slice(1).replace(/\.?$/, ".");
}

/** @returns {string | null} */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string} token */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** @returns {void} */
export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/**
 * @param {URL} url
 * @param {RequestInit} options
 * @returns {Promise<Response>}
 */
async function fetchResponse(url, options) {
  const response = await fetch(url, { ...options, headers: { Authorization: `Bearer ${getToken()}` } }).catch(() => {
    throw new Error("The lab does not answer.");
  });
  if (!response.ok) {
    throw new ApiError(response.status, (await response.json()).error);
  }
  return response;
}

/**
 * Sends a request to the active coordinator.
 * @param {string[]} segments the path below /api/v1, not yet encoded
 * @param {RequestInit} [options]
 * @param {Record<string, string>} [query]
 * @returns {Promise<Response>}
 */
export function sendRequest(segments, options = {}, query = {}) {
  return fetchResponse(
    new URL(`api/v1/${segments.map(encodeURIComponent).join("/")}?${new URLSearchParams(query)}`, getActiveUrl()),
    { ...options, signal: AbortSignal.any([getFailoverSignal(), ...(options.signal ? [options.signal] : [])]) },
  );
}

/**
 * @template T
 * @param {string[]} segments
 * @param {Record<string, string>} [query]
 * @returns {Promise<T>}
 */
async function fetchJson(segments, query) {
  const response = await sendRequest(segments, { signal: AbortSignal.timeout(JSON_TIMEOUT_MS) }, query);
  return JSON.parse(await response.text(), preserveSeed);
}

/**
 * A seed has 64 bits, which a JavaScript number would round.
 * @param {string} key
 * @param {unknown} value
 * @param {{source: string}} [context]
 * @returns {unknown}
 */
function preserveSeed(key, value, context) {
  return key === "seed" ? context?.source : value;
}

/**
 * @param {string} coordinatorUrl
 * @returns {Promise<LabStatus>}
 */
export async function fetchLab(coordinatorUrl) {
  const signal = AbortSignal.timeout(LAB_TIMEOUT_MS);
  return (await fetchResponse(new URL("api/v1/lab", coordinatorUrl), { signal })).json();
}

/**
 * @param {string} coordinatorUrl
 * @returns {Promise<NodeSurvey>}
 */
export async function fetchNodes(coordinatorUrl) {
  const signal = AbortSignal.timeout(NODES_TIMEOUT_MS);
  return (await fetchResponse(new URL("api/v1/nodes", coordinatorUrl), { signal })).json();
}

/**
 * @param {Record<string, string>} query
 * @returns {Promise<RunPage>}
 */
export function fetchRuns(query) {
  return fetchJson(["runs"], query);
}

/**
 * @param {string} runId
 * @returns {Promise<RunStatus>}
 */
export function fetchRun(runId) {
  return fetchJson(["runs", runId]);
}

/**
 * @param {string} runId
 * @returns {Promise<ResultFile[]>}
 */
export function fetchFiles(runId) {
  return fetchJson(["runs", runId, "files"]);
}

/**
 * @param {Record<string, string>} query
 * @returns {Promise<BuildSummary[]>}
 */
export function fetchBuilds(query) {
  return fetchJson(["builds"], query);
}

/**
 * @param {string} buildDigest
 * @returns {Promise<BuildHistory>}
 */
export function fetchBuild(buildDigest) {
  return fetchJson(["builds", buildDigest]);
}

/**
 * @param {string} runId
 * @returns {Promise<Verdict>}
 */
export function fetchVerdict(runId) {
  return fetchJson(["runs", runId, "files", "verdict.json"]);
}

/**
 * @template T
 * @param {string[]} segments
 * @param {BodyInit} body
 * @returns {Promise<T>}
 */
async function postBody(segments, body) {
  return (await sendRequest(segments, { method: "POST", body })).json();
}

/**
 * @param {Blob} archive
 * @returns {Promise<BuildPreview>}
 */
export function previewBuild(archive) {
  return postBody(["builds", "preview"], archive);
}

/**
 * @param {Blob} archive
 * @returns {Promise<{buildId: string}>}
 */
export function uploadBuild(archive) {
  return postBody(["builds"], archive);
}

/**
 * @param {RunRequest} request
 * @returns {Promise<{runId: string}>}
 */
export function submitRun(request) {
  return postBody(["runs"], JSON.stringify(request));
}
