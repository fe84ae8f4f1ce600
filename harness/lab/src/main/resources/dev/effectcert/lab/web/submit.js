import { createButton, runAction } from "./actions.js";
import { getToken, previewBuild, submitRun, uploadBuild } from "./api.js";
import { requireNoCredentials } from "./credentials.js";
import { createElement, createSection } from "./dom.js";
import { createProfileChoice, getSelectedProfile } from "./profiles.js";
import { createEngineName } from "./runs.js";
import { readEntries, writeRedactedArchive } from "./tar.js";

const MANIFEST_PATH = /^([^/]+\/)?engine\.ya?ml$/;

/** @returns {HTMLElement[]} the same form at each refresh, which keeps what the user has entered */
export function loadSubmitView() {
  return [document.getElementById("submit") ?? createSubmitSection()];
}

/** @returns {HTMLElement} */
function createSubmitSection() {
  const input = createElement("input", [], { type: "file", accept: ".tar,.gz,.tgz" });
  const confirmation = createElement("div", []);
  // Choosing a corrected archive of the same name would otherwise be no change.
  input.addEventListener("click", () => {
    input.value = "";
    confirmation.replaceChildren();
  });
  input.addEventListener("change", () =>
    runAction(input, "Checking the build", async () => {
      confirmation.replaceChildren();
      for (const file of input.files ?? []) {
        confirmation.append(await loadConfirmation(await readEntries(file)));
      }
    }),
  );
  return createSection("submit", "Submit a build", [
    createElement("p", [
      "Pack the directory of engine.yaml, as in ",
      createElement("code", "tar -czf build.tar.gz my-engine"),
      ". Until you confirm, the lab gets only the manifest and the files' names and sizes.",
    ]),
    createElement("label", ["Archive", input]),
    confirmation,
  ]);
}

/**
 * @param {TarEntry[]} entries
 * @returns {Promise<HTMLElement>}
 */
async function loadConfirmation(entries) {
  const manifestPaths = entries.map((entry) => entry.path).filter((path) => MANIFEST_PATH.test(path));
  const rootPaths = manifestPaths.filter((path) => !path.includes("/"));
  const preview = await previewBuild(await writeRedactedArchive(entries, rootPaths.length ? rootPaths : manifestPaths));
  await requireNoCredentials(entries, preview, getToken());
  const profiles = createProfileChoice(preview.profiles);
  const seed = createElement("input", [], { inputMode: "numeric", placeholder: "Random" });
  // A second click after a lost response queues no second run.
  let idempotencyKey = crypto.randomUUID();
  return createElement("div", [
    createElement("h2", createEngineName(preview)),
    createPathList(`To be uploaded, with ${preview.byteCount.toLocaleString()} bytes`, preview.paths),
    createPathList('Omitted as hidden or dangling; list a path under "files" to include it', preview.omittedPaths),
    profiles,
    getSelectedProfile(profiles) && [
      createElement("label", ["Seed", seed]),
      createButton("Upload and run", async () => {
        const profile = getSelectedProfile(profiles);
        const { buildId } = await uploadBuild(await writeRedactedArchive(entries, preview.archivePaths));
        const run = await submitRun({ buildId, profile, seed: seed.value.trim() || null, idempotencyKey });
        // Back restores this form, from which the user may start another run.
        idempotencyKey = crypto.randomUUID();
        location.hash = `#/runs/${run.runId}`;
      }),
    ],
  ]);
}

/**
 * @param {string} caption
 * @param {string[]} paths
 * @returns {Content}
 */
function createPathList(caption, paths) {
  return (
    paths.length > 0 && [
      createElement("small", `${caption}:`),
      createElement("pre", paths.join("\n"), { className: "paths" }),
    ]
  );
}
