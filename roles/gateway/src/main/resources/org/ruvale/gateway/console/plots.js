// Chooses the plot and the axis titles of a result by its measure.

import { drawIntervalChart } from "./interval-chart.js";
import { createGroupLabeler, formatUnit, getCountUnit, listGroupColumns } from "./labels.js";
import { drawSeriesCharts } from "./series-chart.js";
import { CUMULATIVE_INCIDENCE, drawSurvivalCharts, SURVIVAL } from "./survival-chart.js";

const RATIO_AXES = {
  logistic_regression: { field: "odds_ratio", title: "Odds ratio (log scale)" },
  poisson_regression: { field: "rate_ratio", title: "Rate ratio (log scale)" },
  cox_regression: { field: "hazard_ratio", title: "Hazard ratio (log scale)" },
};

/** Appends to `container` the plots of one `measure` of `query`, whose table is `columns` and `rows`. */
export function drawPlots(container, { columns, rows }, measure, query, dictionary) {
  const labelGroup = createGroupLabeler(columns);
  const getUnit = (expression) => formatUnit(expression, query, dictionary);
  if (measure.type === "survival") {
    const rowsByGroup = Map.groupBy(rows, (row) => labelGroup(row) || "All");
    const timeTitle = `Time${getUnit(measure.time)}`;
    drawSurvivalCharts(container, rowsByGroup, timeTitle, SURVIVAL);
    if (measure.competing_event !== undefined) {
      drawSurvivalCharts(container, rowsByGroup, timeTitle, CUMULATIVE_INCIDENCE);
    }
    return;
  }
  const axis = describeAxis(measure, getCountUnit(query), getUnit);
  if (axis === undefined) {
    return;
  }
  const { field, boundPrefix = "", factor = 1 } = axis;
  const readValue = (row, name) => (Number.isFinite(row[name]) ? row[name] * factor : null);
  // A covariate can have that name too, but never the first term of a model with an intercept.
  const isIntercept = (row, index) =>
    row.term === "intercept" &&
    measure.type !== "cox_regression" &&
    (index === 0 || labelGroup(rows[index - 1]) !== labelGroup(row));
  // The first group column of a query with periods is the period, which gets an axis of its own.
  const isSeries = query.periods?.count > 1;
  const labelPoint = isSeries ? createGroupLabeler(columns.slice(1)) : labelGroup;
  const points = rows
    .filter((row, index) => !isIntercept(row, index))
    .map((row) => ({
      period: row.period,
      label: [labelPoint(row), labelPart(row, axis.part)].filter(Boolean).join(" · ") || "All",
      value: readValue(row, field),
      lower: readValue(row, `${boundPrefix}lower_95`),
      upper: readValue(row, `${boundPrefix}upper_95`),
      isSuppressed: row.suppressed,
    }));
  if (isSeries) {
    drawSeriesCharts(container, points, axis);
    return;
  }
  const categories = [...listGroupColumns(columns), ...(axis.part ? [axis.part] : [])];
  drawIntervalChart(container, points, {
    ...axis,
    categoryTitle: categories.join(" · ") || "group",
  });
}

/** Labels a row among the rows of its cell. */
function labelPart(row, part) {
  if (row.suppressed) {
    return "";
  }
  if (part === "percentile" && row.probability !== undefined) {
    return `p${Number((100 * row.probability).toPrecision(12))}`;
  }
  return part === "term" ? row.term : "";
}

/** Returns the plotted `field` of `measure`, with the title and the scale of its axis. */
function describeAxis(measure, countUnit, getUnit) {
  switch (measure.type) {
    case "count":
      return { field: "count", title: `Count (${countUnit})`, includesZero: true };
    case "rate":
      return {
        field: "rate",
        title: `${measure.standardize ? "Standardized rate" : measure.weight ? "Weighted rate" : "Rate"} of ${measure.event} (%)`,
        factor: 100,
        tableUnit: "proportions",
        includesZero: true,
      };
    case "incidence":
      return {
        field: "rate",
        title: "Incidence (events per 1,000 person-years)",
        factor: 1000,
        tableUnit: "events per person-year",
        includesZero: true,
      };
    case "mean":
      return {
        field: "mean",
        title: `${measure.weight ? "Weighted mean" : "Mean"} of ${measure.value}${getUnit(measure.value)}`,
      };
    case "quantiles":
      return {
        field: "quantile",
        part: "percentile",
        title: `Quantile of ${measure.value}${getUnit(measure.value)}`,
      };
    case "linear_regression": {
      const outcome = measure.outcome.value ?? measure.outcome;
      return {
        field: "coefficient",
        part: "term",
        title: `Change in ${outcome}${getUnit(outcome)} per unit of the term`,
        reference: 0,
      };
    }
    default: {
      const axis = RATIO_AXES[measure.type];
      return (
        axis && {
          ...axis,
          boundPrefix: `${axis.field}_`,
          part: "term",
          reference: 1,
          isLogarithmic: true,
        }
      );
    }
  }
}
