// An estimate over the periods of a query, as one line with a confidence band for each group.

import { formatValue } from "./dom.js";
import { COLORS, createValueAxis, drawChart, wrapText } from "./figure.js";

const MAX_CHART_COUNT = 4;

/** Draws `points`, each with a `period` and the `label` of its line, with one chart for each palette. */
export function drawSeriesCharts(container, points, axis) {
  const periods = [...new Set(points.map(({ period }) => period))];
  const lines = [...Map.groupBy(points, ({ label }) => label)].filter(([, linePoints]) =>
    linePoints.some(({ value }) => value !== null),
  );
  const shownLines = lines.slice(0, MAX_CHART_COUNT * COLORS.length);
  const caption = [
    "The estimate of each period, with its 95% confidence band if it has one.",
    "A gap or a missing group is suppressed or has no estimate.",
    lines.length > shownLines.length
      ? `The first ${shownLines.length} of ${lines.length} lines.`
      : "",
  ].join(" ");
  for (let start = 0; start < Math.max(1, shownLines.length); start += COLORS.length) {
    const chartLines = shownLines.slice(start, start + COLORS.length);
    drawChart(container, "line", caption, (width) =>
      configureChart(chartLines, periods, axis, width),
    );
  }
}

function configureChart(lines, periods, axis, width) {
  const datasets = lines.flatMap(([label, points], index) =>
    createDatasets(wrapText(label, 0.8 * width, 1)[0], points, periods, COLORS[index]),
  );
  return {
    height: 380,
    data: { labels: periods, datasets },
    options: {
      interaction: { mode: "nearest", intersect: false },
      scales: {
        x: {
          type: "category",
          title: { display: true, text: "First day of the period" },
          ticks: { maxRotation: 0, autoSkipPadding: 16 },
        },
        y: {
          ...createValueAxis(axis.title, width),
          type: axis.isLogarithmic ? "logarithmic" : "linear",
          beginAtZero: axis.includesZero ?? false,
        },
      },
      plugins: {
        legend: {
          position: "bottom",
          labels: { usePointStyle: true, filter: (item) => datasets[item.datasetIndex].isInLegend },
        },
        tooltip: {
          callbacks: { label: ({ dataset, raw }) => `${dataset.label}: ${formatValue(raw)}` },
        },
      },
    },
  };
}

function createDatasets(label, points, periods, color) {
  const pointsByPeriod = new Map(points.map((point) => [point.period, point]));
  const listValues = (field) =>
    periods.map((period) => pointsByPeriod.get(period)?.[field] ?? null);
  const createBound = (field) => ({
    label: `${label}, ${field} bound`,
    data: listValues(field),
    borderWidth: 0,
    pointRadius: 0,
    backgroundColor: `${color}30`,
  });
  return [
    {
      label,
      data: listValues("value"),
      isInLegend: true,
      borderColor: color,
      backgroundColor: color,
      borderWidth: 2,
      pointRadius: 2,
    },
    createBound("lower"),
    { ...createBound("upper"), fill: "-1" },
  ];
}
