import { fetchBuild, fetchBuilds } from "./api.js";
import { createBadge, createElement, createLink, createSection, createSelect, createTable, createTime } from "./dom.js";
import { updateParameters } from "./navigation.js";
import { createBuildName, createHistoryTable } from "./runs.js";

const CERTIFICATION_FILTERS = { "": "All builds", true: "Only certified", false: "Only not certified" };
const MAX_LISTED_BUILDS = 100;

/**
 * @param {Record<string, string>} query `search` and `certified`, as far as they are set
 * @returns {Promise<HTMLElement[]>}
 */
export async function loadBuildList(query) {
  const builds = await fetchBuilds(query);
  return [
    createSection("builds", "Builds", [
      createFilter(query),
      createTable(builds, {
        Build: (build) => createBuildName(build.submission),
        Status: (build) =>
          build.certified
            ? createBadge("certified", "pass")
            : [
                createBadge("not certified", build.outcome === "fail" ? "fail" : ""),
                createElement("small", describeOutcome(build.outcome)),
              ],
        Team: (build) => createLink("teams", build.submission.team),
        "Last run": (build) => [createTime(build.lastQueuedAt), createElement("small", `${build.runCount} in all`)],
      }),
      builds.length === MAX_LISTED_BUILDS &&
        createElement("small", `These are the newest ${MAX_LISTED_BUILDS} builds. Search to find older ones.`),
    ]),
  ];
}

/**
 * The values are properties and not attributes, so that a refresh keeps the controls that are on the page.
 * @param {Record<string, string>} query
 * @returns {HTMLElement}
 */
function createFilter({ search = "", certified = "" }) {
  const input = createElement("input", [], {
    type: "search",
    value: search,
    placeholder: "Engine, version, team or digest",
    ariaLabel: "Search builds",
  });
  // Not "change", which a click on a row would fire before the click itself.
  input.addEventListener("input", () => updateParameters({ search: input.value }));
  const select = createSelect(CERTIFICATION_FILTERS, certified);
  select.ariaLabel = "Filter by certification";
  select.addEventListener("change", () => updateParameters({ certified: select.value }));
  return createElement("search", [input, select]);
}

/**
 * @param {Outcome | undefined} outcome of a build that is not certified
 * @returns {string}
 */
function describeOutcome(outcome) {
  switch (outcome) {
    case "fail":
      return "A run proved a violation.";
    case "pass":
      return "It passed, but no pass certifies.";
    case "blocked":
      return "It could not be tested fully.";
    default:
      return "No run has been judged.";
  }
}

/**
 * @param {string} buildDigest
 * @returns {Promise<HTMLElement[]>}
 */
export async function loadBuildView(buildDigest) {
  const { outcome, certified, runs, undecidedFindings } = await fetchBuild(buildDigest);
  return [
    createElement(
      "section",
      [
        createElement("h1", [
          certified ? createBadge("certified", "pass") : createBadge(outcome ?? "no verdict"),
          " Build",
        ]),
        createElement("code", buildDigest),
        outcome === "fail" &&
          createElement("p", "A run proved a violation in this build. No pass of another run changes that.", {
            className: "notice fail",
          }),
        outcome === "pass" && !certified && createElement("p", describeOutcome(outcome), { className: "notice" }),
        undecidedFindings.map((text) => createElement("p", `Undecided: ${text}`, { className: "notice blocked" })),
        createElement(
          "p",
          createElement("a", "Compare with another build", {
            className: "button",
            href: `#/compare?${new URLSearchParams({ after: buildDigest })}`,
          }),
        ),
      ],
      { id: "build" },
    ),
    createSection("history", "Runs", createHistoryTable(runs, [])),
  ];
}
