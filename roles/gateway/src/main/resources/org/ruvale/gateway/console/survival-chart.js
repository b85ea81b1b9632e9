// Survival curves with confidence bands, and marks where counts are suppressed.

import { formatValue } from "./dom.js";
import { COLORS, createValueAxis, drawChart, MUTED_COLOR, wrapText } from "./figure.js";

const MAX_CHART_COUNT = 4;
/** A longer label may be cut short in a phone's legend, so the caption has it in full. */
const MAX_LEGEND_LENGTH = 32;
/** Each curve has a row of marks above the axes, whose plot is about 250 pixels high. */
const MARK_ROW_PIXELS = 13;
const MARK_ROW_SHARE = 0.045;

/** The estimates that a curve can show: their columns, and their value in percent at the first edge. */
export const SURVIVAL = { title: "Survival", field: "survival", boundPrefix: "", start: 100 };
export const CUMULATIVE_INCIDENCE = {
  title: "Cumulative incidence",
  field: "cumulative_incidence",
  boundPrefix: "cumulative_incidence_",
  start: 0,
};

/** Draws the rows of each group as a curve, with one chart for each palette of groups. */
export function drawSurvivalCharts(container, rowsByGroup, timeTitle, estimate) {
  const groups = [...rowsByGroup].map(([label, rows]) => ({ label, rows }));
  const curves = groups.filter(({ rows }) => rows[0].to !== undefined);
  const suppressedLabels = groups
    .filter((group) => !curves.includes(group))
    .map(({ label }) => label);
  const shownCurves = curves.slice(0, MAX_CHART_COUNT * COLORS.length);
  const caption = [
    `${estimate.title} at the end of each interval, with 95% confidence bands.`,
    curves.length > shownCurves.length
      ? `The first ${shownCurves.length} of ${curves.length} curves.`
      : "",
    suppressedLabels.length > 0 ? `Suppressed groups: ${suppressedLabels.join("; ")}.` : "",
  ].join(" ");
  for (let start = 0; start < Math.max(1, shownCurves.length); start += COLORS.length) {
    const chartCurves = shownCurves.slice(start, start + COLORS.length);
    const isNumbered = chartCurves.some(({ label }) => label.length > MAX_LEGEND_LENGTH);
    const namedCurves = chartCurves.map(({ label, rows }, index) => ({
      label: isNumbered ? `${start + index + 1}: ${label}` : label,
      rows,
    }));
    const names = isNumbered ? ` Curves ${namedCurves.map(({ label }) => label).join("; ")}.` : "";
    drawChart(container, "line", caption + names, (width) =>
      configureChart(namedCurves, timeTitle, estimate, width),
    );
  }
}

function configureChart(curves, timeTitle, estimate, width) {
  const datasets = curves.flatMap((curve, index) => createDatasets(curve, index, estimate, width));
  const hasMarks = datasets.some(({ yAxisID, data }) => yAxisID === "marks" && data.length > 0);
  const markHeight = hasMarks ? MARK_ROW_PIXELS * (curves.length + 1) : 0;
  if (hasMarks) {
    datasets.push({
      label: "suppressed count or no estimate",
      data: [],
      isInLegend: true,
      pointStyle: "crossRot",
      borderColor: MUTED_COLOR,
    });
  }
  const timeAxis = createValueAxis(timeTitle, width);
  const survivalAxis = createValueAxis(`${estimate.title} (%)`, width);
  timeAxis.ticks.display = survivalAxis.ticks.display = curves.length > 0;
  return {
    height: 380 + markHeight,
    data: { datasets },
    options: {
      layout: { padding: { top: markHeight } },
      interaction: { mode: "nearest", intersect: false },
      scales: {
        x: { ...timeAxis, bounds: "data" },
        y: { ...survivalAxis, ...(estimate === SURVIVAL ? { max: 100 } : { min: 0 }) },
        marks: { axis: "y", type: "linear", display: false, min: 0, max: 1 },
      },
      plugins: {
        legend: {
          position: "bottom",
          labels: { usePointStyle: true, filter: (item) => datasets[item.datasetIndex].isInLegend },
        },
        tooltip: {
          callbacks: {
            label: ({ dataset, raw }) =>
              dataset.yAxisID === "marks"
                ? dataset.label
                : `${dataset.label}: ${formatValue(raw.y)}%`,
          },
        },
      },
    },
  };
}

/** Survival is estimated only at the intervals' ends, so straight lines join those points. */
function createDatasets({ label, rows }, index, estimate, width) {
  const color = COLORS[index];
  const listPoints = (field) => [
    { x: rows[0].from, y: estimate.start },
    ...rows.map((row) => ({ x: row.to, y: Number.isFinite(row[field]) ? 100 * row[field] : null })),
  ];
  // A band needs two adjacent points, so a bound between null ones gets a mark of its own.
  const createBound = (name, field) => {
    const data = listPoints(estimate.boundPrefix + field);
    const hasValue = (pointIndex) => Number.isFinite(data[pointIndex]?.y);
    return {
      label: `${label}, ${name} bound`,
      data,
      yAxisID: "y",
      borderWidth: 0,
      backgroundColor: `${color}30`,
      pointRadius: data.map((_, i) => (i === 0 || hasValue(i - 1) || hasValue(i + 1) ? 0 : 7)),
      pointStyle: "line",
      pointBorderColor: color,
      pointBorderWidth: 2,
      clip: false,
    };
  };
  // A weighted curve has no counts to suppress.
  const listValues = (row) =>
    row.suppressed_counts === undefined ? [row.survival] : [row.events, row.censored, row.survival];
  const incompleteRows = rows.filter((row) => !listValues(row).every(Number.isFinite));
  return [
    {
      label: wrapText(label, 0.8 * width, 1)[0],
      data: listPoints(estimate.field),
      yAxisID: "y",
      isInLegend: true,
      borderColor: color,
      backgroundColor: color,
      borderWidth: 2,
      clip: false,
    },
    createBound("lower", "lower_95"),
    { ...createBound("upper", "upper_95"), fill: "-1" },
    {
      label: `${label}: suppressed count or no estimate`,
      data: incompleteRows.map((row) => ({
        x: (row.from + row.to) / 2,
        y: 1 + MARK_ROW_SHARE * (index + 1),
      })),
      clip: false,
      yAxisID: "marks",
      showLine: false,
      pointStyle: "crossRot",
      pointRadius: 5,
      borderWidth: 2,
      borderColor: color,
    },
  ];
}
