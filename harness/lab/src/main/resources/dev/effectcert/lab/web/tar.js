// Reads a tar archive in the browser, so that the content of a file outside the build never leaves the machine.
const BLOCK_BYTES = 512;
const GZIP_SIGNATURE = "31,139";
const PAX_RECORD = /^\d+ (path|linkpath|GNU\.sparse\.name|GNU\.sparse\.major)=(.*)$/gm;
const ZEROS = new Blob([new Uint8Array(1 << 20)]);

/**
 * @param {Blob} file a tar archive, which may be gzipped
 * @returns {Promise<TarEntry[]>}
 */
export async function readEntries(file) {
  const tar = await decompressFile(file);
  /** @type {TarEntry[]} */
  const entries = [];
  /** @type {Record<string, string | undefined>} */
  let overrides = {};
  for (let offset = 0, entryOffset = 0; ;) {
    const header = await readBytes(tar.slice(offset, offset + BLOCK_BYTES));
    if (header.length === BLOCK_BYTES && header.every((byte) => byte === 0)) {
      return entries;
    }
    const { type, size, path, linkpath } = parseHeader(header);
    const contentOffset = offset + BLOCK_BYTES + (type === "S" ? await measureGnuSparseMap(tar.slice(offset)) : 0);
    offset = contentOffset + Math.ceil(size / BLOCK_BYTES) * BLOCK_BYTES;
    const content = tar.slice(contentOffset, offset);
    if (type === "L" || type === "K") {
      overrides[type === "L" ? "path" : "linkpath"] = decodeField(await readBytes(content), 0, size);
    } else if (type === "x" || type === "g") {
      for (const [, key = "", value] of (await content.text()).matchAll(PAX_RECORD)) {
        overrides[key] = value;
      }
    } else {
      const entryPath = overrides["GNU.sparse.name"] ?? overrides.path ?? path;
      const mapBytes = overrides["GNU.sparse.major"] === "1" ? await measurePaxSparseMap(content) : 0;
      entries.push({
        path: normalizePath(entryPath),
        contentPath: normalizePath(type === "1" ? (overrides.linkpath ?? linkpath) : entryPath),
        headers: tar.slice(entryOffset, contentOffset + mapBytes),
        content: content.slice(mapBytes),
      });
      entryOffset = offset;
      overrides = {};
    }
  }
}

/**
 * @param {TarEntry[]} entries
 * @param {string[]} keptPaths
 * @returns {Promise<Blob>} a gzipped archive of all `entries`, in which every other file holds only zeros
 */
export function writeRedactedArchive(entries, keptPaths) {
  const contentPathsByPath = new Map(entries.map((entry) => [entry.path, entry.contentPath]));
  // Such a file would silently become zeros.
  const missingPath = keptPaths.find((path) => {
    const contentPath = contentPathsByPath.get(path);
    return contentPath === undefined || contentPathsByPath.get(contentPath) !== contentPath;
  });
  if (missingPath !== undefined) {
    throw new Error(`this page cannot read the entry ${missingPath}; use effectcert submit`);
  }
  const contentPaths = new Set(keptPaths.map((path) => contentPathsByPath.get(path)));
  const tar = new Blob([
    ...entries.flatMap(({ path, headers, content }) => [
      headers,
      contentPaths.has(path) ? content : createZeros(content.size),
    ]),
    createZeros(2 * BLOCK_BYTES),
  ]);
  return new Response(tar.stream().pipeThrough(new CompressionStream("gzip"))).blob();
}

/**
 * @param {Blob} entry a sparse file in the GNU format, from its header on
 * @returns {Promise<number>} the size of the blocks that continue the header's sparse map
 */
async function measureGnuSparseMap(entry) {
  let byteCount = 0;
  // The offsets are those of the field "isextended", in the header and in a further block.
  for (let offset = 482; (await readBytes(entry.slice(offset, offset + 1)))[0]; offset = byteCount + 504) {
    byteCount += BLOCK_BYTES;
  }
  return byteCount;
}

/**
 * @param {Blob} content starts with a line with the number of segments, and two lines for each
 * @returns {Promise<number>} the size of the blocks that hold those lines
 */
async function measurePaxSparseMap(content) {
  let byteCount = 0;
  let lineCount = 1 + 2 * Number.parseInt(await content.slice(0, BLOCK_BYTES).text(), 10);
  for (; lineCount > 0 && byteCount < content.size; byteCount += BLOCK_BYTES) {
    lineCount -= (await content.slice(byteCount, byteCount + BLOCK_BYTES).text()).split("\n").length - 1;
  }
  return byteCount;
}

/**
 * @param {Blob} file
 * @returns {Promise<Blob>}
 */
async function decompressFile(file) {
  if ((await readBytes(file.slice(0, 2))).join() !== GZIP_SIGNATURE) {
    return file;
  }
  return new Response(file.stream().pipeThrough(new DecompressionStream("gzip"))).blob().catch(() => {
    throw new Error("the gzip file is corrupt or truncated");
  });
}

/**
 * @param {Uint8Array} header in the ustar or GNU format
 * @returns {{type: string, size: number, path: string, linkpath: string}}
 */
function parseHeader(header) {
  const magic = decodeField(header, 257, 6);
  const size = Number.parseInt(decodeField(header, 124, 12), 8);
  if (!magic.startsWith("ustar") || !(size >= 0)) {
    throw new Error("the file is not a complete .tar or .tar.gz archive");
  }
  const prefix = magic === "ustar" ? decodeField(header, 345, 155) : "";
  return {
    type: decodeField(header, 156, 1),
    size,
    path: `${prefix}/${decodeField(header, 0, 100)}`,
    linkpath: decodeField(header, 157, 100),
  };
}

/**
 * @param {Uint8Array} bytes
 * @param {number} offset
 * @param {number} length
 * @returns {string}
 */
function decodeField(bytes, offset, length) {
  return new TextDecoder().decode(bytes.subarray(offset, offset + length)).split("\0")[0] ?? "";
}

/**
 * @param {string} path
 * @returns {string}
 */
function normalizePath(path) {
  return path
    .split("/")
    .filter((name) => name !== "" && name !== ".")
    .join("/");
}

/**
 * @param {Blob} blob
 * @returns {Promise<Uint8Array>}
 */
async function readBytes(blob) {
  return new Uint8Array(await blob.arrayBuffer());
}

/**
 * @param {number} byteCount
 * @returns {Blob} which shares its memory with every other
 */
function createZeros(byteCount) {
  return new Blob(Array(Math.ceil(byteCount / ZEROS.size)).fill(ZEROS)).slice(0, byteCount);
}
