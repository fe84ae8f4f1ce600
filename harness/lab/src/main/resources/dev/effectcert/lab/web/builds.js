import { fetchBuild, fetchBuilds } from "./api.js";
import { createBadge, createElement, createLink, createSection, createTable, createTime } from "./dom.js";
import { createBuildName, createHistoryTable } from "./runs.js";

/**
 * @param {string} search
 * @returns {Promise<HTMLElement[]>}
 */
export async function loadBuildList(search) {
  const input = createElement("input", [], {
    type: "search",
    defaultValue: search,
    placeholder: "Engine, version, team or digest",
    ariaLabel: "Search builds",
  });
  input.addEventListener("change", () => {
    location.hash = `#/builds?${new URLSearchParams({ search: input.value })}`;
  });
  return [
    createSection("builds", "Builds", [
      createElement("p", input),
      createTable(await fetchBuilds(search), {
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
    ]),
  ];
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
  const { outcome, certified, runs } = await fetchBuild(buildDigest);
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
    createSection("history", "Runs", createHistoryTable(runs, new Set())),
  ];
}
