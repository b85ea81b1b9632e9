// A result's warnings, provenance, plots and table.

import { createElement, createSummary, createTable, getElement } from "./dom.js";
import { removeCharts } from "./figure.js";
import { listGroupColumns } from "./labels.js";
import { drawPlots } from "./plots.js";

/** The fields that have their own element; the details list every other field. */
const SHOWN_FIELDS = [
  "all_warnings",
  "attrition",
  "attrition_table",
  "cells",
  "columns",
  "delta",
  "dummy_data",
  "epoch",
  "epsilon",
  "measures",
  "query",
  "rows",
  "sites",
  "status",
  "tables",
  "terms",
  "warning",
];
/** The columns that are left out when they are empty. */
const OPTIONAL_COLUMNS = [
  "clamped_mean",
  "clamped_share",
  "estimand",
  "missing",
  "note",
  "outcome_clamped_share",
  "warning",
];
/** The columns that identify a row within its cell. Like groups, they are never rounded. */
const LABEL_COLUMNS = ["from", "to", "probability"];

/** Shows `result`, which has the `rows` format. `dictionary` lists the network's columns. */
export function showResult(result, dictionary) {
  getElement("result").hidden = false;
  getElement("dummy-notice").hidden = !result.dummy_data;
  getElement("warnings").hidden = result.all_warnings.length === 0;
  getElement("warnings").replaceChildren(
    ...result.all_warnings.map((warning) =>
      createElement("li", {}, createElement("strong", {}, "Warning: "), warning),
    ),
  );
  const cells = result.cells ?? Object.values(result.measures).flat();
  getElement("provenance").textContent =
    `${result.dummy_data ? "Dummy data" : `Epoch ${result.epoch}`}, epsilon ${result.epsilon}, delta ${result.delta}. ` +
    `${cells.filter((cell) => cell.suppressed).length} of ${cells.length} cells suppressed. Sites: ${result.sites.join(", ")}.`;

  const container = getElement("measures");
  removeCharts(container);
  if (result.attrition) {
    const steps = result.attrition.map((step) => ({
      step: step.step,
      count: step.count ?? "suppressed",
      excluded: step.excluded ?? "",
    }));
    container.append(
      createElement("h3", {}, "Attrition"),
      createElement("div", { id: "attrition", class: "scrollable" }, createTable(steps)),
    );
  }
  for (const [name, table] of Object.entries(result.tables ?? { "": result })) {
    const measure = result.query.measures?.[name] ?? result.query.measure;
    container.append(name && createElement("h3", {}, name));
    drawPlots(container, table, measure, result.query, dictionary);
    container.append(
      createElement("div", { class: "cells scrollable" }, createMeasureTable(table)),
    );
  }
  const details = Object.entries(result).filter(([name]) => !SHOWN_FIELDS.includes(name));
  getElement("details").replaceChildren(createSummary(Object.fromEntries(details)));
  getElement("result").scrollIntoView();
}

function createMeasureTable({ columns, rows }) {
  const hasValue = (column) => rows.some((row) => row[column] !== undefined);
  const labelColumns = [...listGroupColumns(columns), ...LABEL_COLUMNS];
  const formatLabels = (row) =>
    Object.fromEntries(
      Object.entries(row).map(([column, value]) => [
        column,
        labelColumns.includes(column) ? String(value) : value,
      ]),
    );
  return createTable(
    rows.map(formatLabels).map((row) => (row.warning ? { ...row, warning: "see above" } : row)),
    columns.filter((column) => !OPTIONAL_COLUMNS.includes(column) || hasValue(column)),
  );
}
