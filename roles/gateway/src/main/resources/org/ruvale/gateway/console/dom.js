// Builds elements. Strings always become text nodes, so a user's label is never markup.

const MIN_DIGIT_COUNT = 4;
/** The format of each number of significant digits up to 17, which identify any double. */
const NUMBER_FORMATS = Array.from(
  { length: 17 },
  (_, index) =>
    new Intl.NumberFormat("en", {
      maximumSignificantDigits: index + 1,
      maximumFractionDigits: 0,
      roundingPriority: "morePrecision",
    }),
);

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
  getElement("error").textContent = error.message;
  getElement("error").hidden = false;
}

/** Returns the number of significant digits at which the numbers in `values` stay distinct. */
export function findDigitCount(values) {
  const numbers = [...new Set(values.filter(Number.isFinite))];
  let digitCount = MIN_DIGIT_COUNT;
  while (new Set(numbers.map((number) => formatValue(number, digitCount))).size < numbers.length) {
    digitCount++;
  }
  return digitCount;
}

export function formatValue(value, digitCount = MIN_DIGIT_COUNT) {
  if (typeof value === "number") {
    return value !== 0 && Math.abs(value) < 1e-4
      ? Number(value.toPrecision(digitCount)).toExponential()
      : NUMBER_FORMATS[digitCount - 1].format(value);
  }
  if (Array.isArray(value)) {
    return value.map((element) => formatValue(element, digitCount)).join(", ");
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
  const createRow = (row) => {
    const values = columns.map((column) => row[column]);
    const digitCount = findDigitCount(values.flat());
    const createCell = (value, index) =>
      createElement(
        "td",
        alignments[index],
        value instanceof Node ? value : formatValue(value, digitCount),
      );
    return createElement(
      "tr",
      row.suppressed ? { class: "suppressed" } : {},
      ...values.map(createCell),
    );
  };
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
      return typeof value[0] === "object"
        ? createTable(value)
        : formatValue(value, findDigitCount(value));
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
