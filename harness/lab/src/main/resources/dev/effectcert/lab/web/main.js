import { ApiError, describeError, fetchLab, getToken, removeToken, storeToken } from "./api.js";
import { loadBuildList, loadBuildView } from "./builds.js";
import { loadCompareView } from "./compare.js";
import { createSection, getElement, updateChildren } from "./dom.js";
import { loadLabView, loadTeamView } from "./overview.js";
import { loadRunView } from "./run-view.js";
import { loadSubmitView } from "./submit.js";

const REFRESH_INTERVAL_MS = 1000;

/** Incremented by each navigation, which ends the previous refresh loop and discards its responses. */
let generation = 0;

/**
 * @param {LabStatus} lab
 * @returns {Promise<HTMLElement[]>}
 */
async function loadView(lab) {
  const [path = "", query] = location.hash.split("?");
  const [, view, id = ""] = path.split("/").map(decodeURIComponent);
  const parameters = Object.fromEntries(new URLSearchParams(query));
  switch (view) {
    case "runs":
      return loadRunView(id, parameters.file);
    case "builds":
      return id ? loadBuildView(id) : loadBuildList(parameters.search ?? "");
    case "submit":
      return loadSubmitView();
    case "compare":
      return loadCompareView(parameters);
    case "teams":
      return loadTeamView(id, parameters);
    default:
      return loadLabView(lab, parameters);
  }
}

/** @param {string} message empty to hide the error */
function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
}

/** @param {number} ownGeneration */
async function refreshView(ownGeneration) {
  try {
    const lab = await fetchLab();
    const sections = await loadView(lab);
    if (generation === ownGeneration) {
      getElement("caller").textContent = `${lab.caller} on ${lab.coordinator}`;
      updateChildren(getElement("view"), sections);
      getElement("view").classList.remove("stale");
      showError("");
    }
  } catch (error) {
    if (generation !== ownGeneration) {
      return;
    }
    if (error instanceof ApiError && error.status === 401) {
      signOut();
      showError("The lab refused the token.");
    } else if (error instanceof ApiError && error.status === 404) {
      getElement("view").classList.remove("stale");
      updateChildren(getElement("view"), [createSection("not-found", "Not found", describeError(error))]);
      showError("");
    } else {
      getElement("view").classList.add("stale");
      showError(`${describeError(error)} This page is not current, and keeps retrying.`);
    }
  }
}

/** @returns {Promise<void>} resolved at the next navigation */
async function showRoute() {
  const ownGeneration = ++generation;
  const isSignedIn = getToken() !== null;
  for (const id of ["view", "caller"]) {
    getElement(id).replaceChildren();
  }
  getElement("action-error").hidden = true;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn;
  showError("");
  while (isSignedIn && generation === ownGeneration) {
    if (!document.hidden) {
      await refreshView(ownGeneration);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

/** @param {Event} event */
function signIn(event) {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("token"));
  storeToken(input.value.trim());
  input.value = "";
  showRoute();
}

/** @returns {void} */
function signOut() {
  removeToken();
  showRoute();
}

getElement("sign-in").addEventListener("submit", signIn);
getElement("sign-out").addEventListener("click", signOut);
addEventListener("hashchange", showRoute);
showRoute();
