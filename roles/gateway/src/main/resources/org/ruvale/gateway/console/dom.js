// Builds elements. Strings always become text nodes, so a user's label is never markup.

const NUMBER_FORMAT = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 4,
  maximumFractionDigits: 0,
  roundingPriority: "morePrecision",
});

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/** Runs the asynchronous `action` of a control, and shows its failure. */
export function runAction(action) {
  getElement("error").hidden = true;
  action().catch(showError);
}

export function showError(error) {
  const message = getElement("error");
  message.textContent = error.message;
  if (message.hidden) {
    message.hidden = false;
    message.scrollIntoView();
  }
}

export function formatValue(value) {
  if (typeof value === "number") {
    return value !== 0 && Math.abs(value) < 1e-4
      ? value.toExponential(1)
      : NUMBER_FORMAT.format(value);
  }
  if (Array.isArray(value)) {
    return value.map(formatValue).join(", ");
  }
  return value === undefined ? "" : String(value);
}

export function formatName(name) {
  return name.replaceAll("_", " ");
}

/** Creates a table of `rows`; a value may be an element. */
export function createTable(rows, columns = [...new Set(rows.flatMap(Object.keys))]) {
  const alignments = columns.map((column) =>
    rows.some((row) => typeof row[column] === "number") ? { class: "numeric" } : {},
  );
  const createCell = (value, index) =>
    createElement("td", alignments[index], value instanceof Node ? value : formatValue(value));
  const createRow = (row) =>
    createElement(
      "tr",
      row.suppressed ? { class: "suppressed" } : {},
      ...columns.map((column, index) => createCell(row[column], index)),
    );
  const headings = columns.map((column, index) =>
    createElement("th", alignments[index], formatName(column)),
  );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...rows.map(createRow)),
  );
}

/** Shows the fields of `object` as a list; a nested object is a list, and a list of objects a table. */
export function createSummary(object) {
  const createContent = (value) => {
    if (Array.isArray(value)) {
      return typeof value[0] === "object" ? createTable(value) : formatValue(value);
    }
    return typeof value === "object" ? createSummary(value) : formatValue(value);
  };
  const fields = Object.entries(object)
    .filter(([, value]) => value !== null && value.length !== 0)
    .flatMap(([name, value]) => {
      const content = createContent(value);
      const attributes = content instanceof Node ? { class: "nested" } : {};
      return [
        createElement("dt", attributes, formatName(name)),
        createElement("dd", attributes, content),
      ];
    });
  return createElement("dl", {}, ...fields);
}
