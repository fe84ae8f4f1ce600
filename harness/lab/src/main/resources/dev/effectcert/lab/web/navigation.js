const MAX_SAVED_VIEWS = 20;

/**
 * What the user left behind in each entry of the tab's history, oldest first. The nodes hold the state of their forms.
 * @type {Map<string, {nodes: Node[], scrollTop: number}>}
 */
const savedViews = new Map();
let currentEntryId = "";

// The browser would restore the position before the view has its content.
history.scrollRestoration = "manual";

/**
 * Saves the content of `view` for the history entry that was left, and restores that of the current one.
 * @param {HTMLElement} view
 */
export function switchView(view) {
  if (currentEntryId) {
    savedViews.delete(currentEntryId);
    savedViews.set(currentEntryId, { nodes: [...view.childNodes], scrollTop: scrollY });
  }
  for (const entryId of [...savedViews.keys()].slice(0, -MAX_SAVED_VIEWS)) {
    savedViews.delete(entryId);
  }
  currentEntryId = history.state ?? crypto.randomUUID();
  history.replaceState(currentEntryId, "");
  const saved = savedViews.get(currentEntryId);
  view.replaceChildren(...(saved?.nodes ?? []));
  scrollTo(0, saved?.scrollTop ?? 0);
}

/** Keeps Back from showing one team's data to the next. */
export function discardSavedViews() {
  savedViews.clear();
  currentEntryId = "";
}

/**
 * Changes the parameters of the current view, which keeps its elements and the focus.
 * @param {Record<string, string>} parameters an empty value removes one
 */
export function updateParameters(parameters) {
  const [path, query] = location.hash.split("?");
  const entries = Object.entries({ ...Object.fromEntries(new URLSearchParams(query)), ...parameters });
  history.replaceState(history.state, "", `${path}?${new URLSearchParams(entries.filter(([, value]) => value))}`);
  dispatchEvent(new Event("parameterchange"));
}

/** @returns {Route} */
export function parseRoute() {
  const [path = "", query] = location.hash.split("?");
  const [, view = "", id = ""] = path.split("/").map(decodeURIComponent);
  // In a request's URL, "." and ".." would select another resource.
  return { view, id: id.replace(/^\.\.?$/, ""), parameters: Object.fromEntries(new URLSearchParams(query)) };
}
