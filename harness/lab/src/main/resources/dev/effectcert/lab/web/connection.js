// Which coordinator the page talks to. It starts with the one that served it, and follows a failover.
const PAGE_URL = new URL(".", location.href).href;

let activeUrl = PAGE_URL;
let requests = new AbortController();
let coordinatorUrls = [PAGE_URL];

/** @returns {Promise<void>} */
export async function loadCoordinatorUrls() {
  /** @type {string[]} */
  const origins = await (await fetch("coordinators.json")).json();
  const urls = origins.map((origin) => new URL(origin).href);
  // Behind a tunnel or a proxy those addresses may belong to another machine, which must not get the token.
  if (urls.includes(PAGE_URL)) {
    coordinatorUrls = urls;
  }
}

/** @returns {string[]} */
export function listCoordinatorUrls() {
  return coordinatorUrls;
}

/** @returns {string} */
export function getActiveUrl() {
  return activeUrl;
}

/** @returns {AbortSignal} aborted by the next failover, since a hung coordinator ends no request */
export function getFailoverSignal() {
  return requests.signal;
}

/** @param {string} url */
export function setActiveUrl(url) {
  if (url !== activeUrl) {
    activeUrl = url;
    requests.abort();
    requests = new AbortController();
  }
}
