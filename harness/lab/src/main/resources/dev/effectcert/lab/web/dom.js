/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {Content} content
 * @returns {(Node | string)[]}
 */
function flattenContent(content) {
  if (Array.isArray(content)) {
    return content.flatMap(flattenContent);
  }
  return content ? [content] : [];
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Content} content
 * @param {Partial<HTMLElementTagNameMap[Tag]>} [properties]
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, content, properties) {
  const element = document.createElement(tag);
  element.append(...flattenContent(content));
  Object.assign(element, properties);
  return element;
}

/**
 * @param {string} label
 * @param {string} [className]
 * @returns {HTMLElement}
 */
export function createBadge(label, className = label) {
  return createElement("span", label, { className: `badge ${className}` });
}

/**
 * @param {"runs" | "builds" | "teams"} view
 * @param {string} id
 * @param {Content} [content]
 * @returns {HTMLElement}
 */
export function createLink(view, id, content = id) {
  return createElement("a", content, { href: `#/${view}/${encodeURIComponent(id)}` });
}

/**
 * @param {string | undefined} instant in ISO 8601
 * @returns {Content}
 */
export function createTime(instant) {
  return (
    instant &&
    createElement("time", new Date(instant).toLocaleString(undefined, { dateStyle: "short", timeStyle: "medium" }), {
      dateTime: instant,
    })
  );
}

/**
 * @param {Record<string, string>} labelsByValue
 * @param {string} [selectedValue]
 * @returns {HTMLSelectElement}
 */
export function createSelect(labelsByValue, selectedValue) {
  return createElement(
    "select",
    Object.entries(labelsByValue).map(([value, label]) =>
      createElement("option", label, { value, selected: value === selectedValue }),
    ),
  );
}

/**
 * @template T
 * @param {T[]} rows
 * @param {Record<string, (row: T) => Content>} columns the cell content by column heading
 * @returns {HTMLElement}
 */
export function createTable(rows, columns) {
  if (rows.length === 0) {
    return createElement("small", "None.");
  }
  return createElement("table", [
    createElement(
      "tr",
      Object.keys(columns).map((heading) => createElement("th", heading)),
    ),
    rows.map((row) =>
      createElement(
        "tr",
        Object.values(columns).map((createCell) => createElement("td", createCell(row))),
      ),
    ),
  ]);
}

/**
 * @param {Record<string, Content>} definitions by term; one without content is left out
 * @returns {HTMLElement}
 */
export function createDefinitions(definitions) {
  return createElement(
    "dl",
    Object.entries(definitions).map(
      ([term, value]) => value && [createElement("dt", term), createElement("dd", value)],
    ),
  );
}

/**
 * @param {string} id
 * @param {string} heading
 * @param {Content} content
 * @returns {HTMLElement}
 */
export function createSection(id, heading, content) {
  return createElement("section", [createElement("h2", heading), content], { id });
}

/**
 * Replaces only the nodes that differ, so that a refresh keeps the focus, the selection and a click in progress.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  for (const surplus of [...parent.childNodes].slice(children.length)) {
    surplus.remove();
  }
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) {
      parent.appendChild(child);
    } else if (current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else {
      current.replaceWith(child);
    }
  }
}
