import { ApiError, describeError, getToken, removeToken, storeToken } from "./api.js";
import { loadBuildList, loadBuildView } from "./builds.js";
import { loadCompareView } from "./compare.js";
import { getActiveUrl, loadCoordinatorUrls } from "./connection.js";
import { createElement, createSection, getElement, updateChildren } from "./dom.js";
import { createNodeView, fetchHealth, isTokenRefused, showHealth } from "./health.js";
import { discardSavedViews, parseRoute, switchView } from "./navigation.js";
import { loadRunSections, loadTeamView } from "./overview.js";
import { loadRunView } from "./run-view.js";
import { loadSubmitView } from "./submit.js";

const REFRESH_INTERVAL_MS = 1000;
const SLOW_REFRESH_MS = 3000;

// Incrementing a generation ends its refresh loop and discards its responses. The health has a loop of its own, so that a
// view whose requests hang cannot keep it from changing.
let viewGeneration = 0;
let healthGeneration = 0;
/** @type {Health} */
let health = {};

/** @returns {Promise<HTMLElement[]>} */
async function loadView() {
  const { view, id, parameters } = parseRoute();
  switch (view) {
    case "":
      return loadRunSections({}, parameters);
    case "runs":
      return id ? loadRunView(id, parameters.file) : createNotFoundView("This address names no run.");
    case "teams":
      return id ? loadTeamView(id, parameters) : createNotFoundView("This address names no team.");
    case "builds":
      return id ? loadBuildView(id) : loadBuildList(parameters);
    case "submit":
      return loadSubmitView();
    case "compare":
      return loadCompareView(parameters);
    case "nodes":
      return createNodeView(health);
    default:
      return createNotFoundView("The lab has no page with this address.");
  }
}

/**
 * @param {string} message
 * @returns {HTMLElement[]}
 */
function createNotFoundView(message) {
  const link = createElement("a", "List the runs", { href: "#/" });
  return [createSection("not-found", "Not found", createElement("p", [message, " ", link]))];
}

/**
 * @param {unknown} error
 * @returns {HTMLElement[]} a view if the address caused `error`, so that no retry can succeed
 */
function explainAddressError(error) {
  if (error instanceof URIError || (error instanceof ApiError && [400, 404, 410, 422].includes(error.status))) {
    return createNotFoundView(describeError(error));
  }
  throw error;
}

/** @param {string} message empty to hide the error */
function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
}

/** @param {number} generation */
async function refreshView(generation) {
  const view = getElement("view");
  /** @param {string} cause */
  const markStale = (cause) => {
    if (generation === viewGeneration) {
      view.classList.add("stale");
      showError(`${cause} This page is not current, and keeps retrying.`);
    }
  };
  const timer = setTimeout(markStale, SLOW_REFRESH_MS, "The lab is slow to answer.");
  try {
    const sections = await loadView().catch(explainAddressError);
    // A row that moves while the button is down would swallow the click.
    if (generation === viewGeneration && !view.querySelector("a:active")) {
      updateChildren(view, sections);
      view.classList.remove("stale");
      showError("");
    }
  } catch (error) {
    markStale(describeError(error));
  } finally {
    clearTimeout(timer);
  }
}

/** @param {number} generation */
async function refreshHealth(generation) {
  const previousUrl = getActiveUrl();
  const current = await fetchHealth(health);
  if (generation !== healthGeneration) {
    return;
  }
  if (isTokenRefused(current)) {
    signOut();
    showError("The lab refused the token.");
  } else {
    health = current;
    showHealth(health);
    if (getActiveUrl() !== previousUrl) {
      restartViewLoop();
    }
  }
}

/**
 * @param {() => boolean} isCurrent
 * @param {() => Promise<void>} refresh
 */
async function repeatRefresh(isCurrent, refresh) {
  while (getToken() !== null && isCurrent()) {
    if (!document.hidden) {
      await refresh();
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

/** @returns {void} */
function restartViewLoop() {
  const generation = ++viewGeneration;
  repeatRefresh(
    () => generation === viewGeneration,
    () => refreshView(generation),
  );
}

/** @returns {void} */
function showRoute() {
  switchView(getElement("view"));
  // A view that Back has restored is old.
  getElement("view").classList.add("stale");
  getElement("action-error").hidden = true;
  showError("");
  restartViewLoop();
}

/** Shows the sign-in form or the route, whichever the stored token calls for. */
function startSession() {
  const isSignedIn = getToken() !== null;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  discardSavedViews();
  showRoute();
  health = {};
  showHealth(health);
  const generation = ++healthGeneration;
  repeatRefresh(
    () => generation === healthGeneration,
    () => refreshHealth(generation),
  );
}

/** @param {Event} event */
function signIn(event) {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  storeToken(input.value.trim());
  input.value = "";
  startSession();
}

/** @returns {void} */
function signOut() {
  removeToken();
  startSession();
}

getElement("sign-in").addEventListener("submit", signIn);
getElement("sign-out").addEventListener("click", signOut);
addEventListener("hashchange", showRoute);
addEventListener("parameterchange", restartViewLoop);
loadCoordinatorUrls().finally(startSession);
