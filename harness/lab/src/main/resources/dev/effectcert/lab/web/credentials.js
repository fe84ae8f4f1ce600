// The lab checks the same, but only once the secret has left the machine.
const CHUNK_BYTES = 1 << 20;

/**
 * @param {TarEntry[]} entries
 * @param {BuildPreview} preview
 * @param {string | null} token that of the team
 */
export async function requireNoCredentials(entries, preview, token) {
  const entriesByPath = new Map(entries.map((entry) => [entry.path, entry]));
  const checkedPaths = new Set(preview.checkedArchivePaths);
  const pattern = new RegExp(preview.credentialPattern);
  for (const path of preview.archivePaths) {
    const content = entriesByPath.get(entriesByPath.get(path)?.contentPath ?? path)?.content ?? new Blob();
    if (token && (await containsText(content, token))) {
      throw new Error(`"${path}" contains the team's lab token; move it out of the build, or narrow "files"`);
    }
    if (checkedPaths.has(path) && pattern.test(await content.text())) {
      throw new Error(
        `"${path}" appears to hold credentials; move it out of the build or, if it is no secret, list the file itself under "files"`,
      );
    }
  }
}

/**
 * @param {Blob} content
 * @param {string} text in ASCII
 * @returns {Promise<boolean>}
 */
async function containsText(content, text) {
  for (let offset = 0; offset < content.size; offset += CHUNK_BYTES) {
    if ((await content.slice(offset, offset + CHUNK_BYTES + text.length).text()).includes(text)) {
      return true;
    }
  }
  return false;
}
