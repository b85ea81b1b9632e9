// One row for each estimate, with its interval: the plot of summaries and the forest plot.

import { findDigitCount, formatValue } from "./dom.js";
import { COLORS, createValueAxis, drawChart, MUTED_COLOR, wrapText } from "./figure.js";

const MAX_ROW_COUNT = 80;
const LINE_HEIGHT_PIXELS = 15;
const MAX_LOG_TICK_COUNT = 7;

/**
 * Draws `allPoints`, each a `{label, value, lower, upper, isSuppressed}` whose numbers may be null.
 * `axis` has `title` and `categoryTitle`, and may have `reference`, `includesZero`, `isLogarithmic`,
 * and `tableUnit` if the table below the chart has another unit.
 */
export function drawIntervalChart(container, allPoints, axis) {
  const points = allPoints.slice(0, MAX_ROW_COUNT);
  const caption = [
    axis.title,
    points.some((point) => point.lower !== null) ? ", with 95% intervals" : "",
    allPoints.length > points.length
      ? `; the first ${points.length} of ${allPoints.length} rows`
      : "",
    axis.tableUnit ? `. The table has ${axis.tableUnit}.` : "",
  ].join("");
  drawChart(container, "bar", caption, (width) => {
    const labels = points.map((point) => wrapText(point.label, 0.33 * width, 5));
    const lineCount = Math.max(1, ...labels.map((lines) => lines.length));
    return {
      height: 110 + Math.max(60, points.length * (lineCount * LINE_HEIGHT_PIXELS + 10)),
      data: { labels, datasets: createDatasets(points) },
      options: {
        indexAxis: "y",
        interaction: { mode: "index", axis: "y", intersect: false },
        scales: {
          x: createEstimateAxis(points, axis, 0.55 * width),
          y: {
            title: { display: true, text: axis.categoryTitle },
            ticks: { autoSkip: false },
            grid: { display: false },
          },
          rowSpan: { axis: "x", type: "linear", display: false, min: 0, max: 1 },
        },
        plugins: {
          legend: {
            position: "bottom",
            labels: {
              usePointStyle: true,
              filter: (item, data) =>
                data.datasets[item.datasetIndex].data.some((value) => value !== null),
            },
          },
          tooltip: {
            filter: (item) => item.raw !== null,
            callbacks: {
              title: ([item]) => points[item?.dataIndex]?.label,
              label: ({ dataset, dataIndex, raw }) =>
                dataset.xAxisID === "rowSpan"
                  ? dataset.label
                  : `${dataset.label}: ${formatValue(raw, findDigitCount(Object.values(points[dataIndex])))}`,
            },
          },
        },
      },
    };
  });
}

function createDatasets(points) {
  // A mark at the row's start has no length that could be read as a value.
  const markRows = (label, borderColor, isMarked) => ({
    label,
    type: "line",
    data: points.map((point) => (isMarked(point) ? 0 : null)),
    xAxisID: "rowSpan",
    showLine: false,
    pointStyle: "crossRot",
    pointRadius: 6,
    borderWidth: 2,
    borderColor,
    clip: false,
  });
  return [
    {
      label: "estimate",
      type: "line",
      data: points.map((point) => point.value),
      showLine: false,
      pointRadius: 4,
      backgroundColor: COLORS[0],
      clip: false,
    },
    {
      label: "95% interval",
      data: points.map(({ lower, upper }) =>
        lower === null || upper === null ? null : [lower, upper],
      ),
      backgroundColor: `${COLORS[0]}99`,
      barThickness: 3,
      pointStyle: "rect",
      grouped: false,
    },
    markRows("suppressed", MUTED_COLOR, (point) => point.isSuppressed),
    markRows("no estimate", COLORS[4], (point) => !point.isSuppressed && point.value === null),
  ].map((dataset) => ({ xAxisID: "x", ...dataset }));
}

function createEstimateAxis(points, { title, reference, includesZero, isLogarithmic }, length) {
  const values = [
    reference,
    ...points.flatMap((point) => [point.value, point.lower, point.upper]),
  ].filter(Number.isFinite);
  const axis = {
    ...createValueAxis(title, length),
    position: "bottom",
    display: true,
    offset: false,
    beginAtZero: includesZero ?? false,
    suggestedMin: reference,
    suggestedMax: reference,
    grid: {
      offset: false,
      color: ({ tick }) => (tick?.value === reference ? MUTED_COLOR : "#e3e8ec"),
    },
  };
  axis.ticks.display = points.some((point) => point.value !== null || point.lower !== null);
  if (!isLogarithmic) {
    return axis;
  }
  const positiveValues = values.filter((value) => value > 0);
  const ticks = listRatioTicks(
    Math.min(...positiveValues),
    Math.max(...positiveValues),
    length < 300 ? 5 : MAX_LOG_TICK_COUNT,
  );
  return {
    ...axis,
    type: "logarithmic",
    min: ticks[0],
    max: ticks.at(-1),
    ticks: { ...axis.ticks, autoSkip: false },
    afterBuildTicks: (scale) => {
      scale.ticks = ticks.map((value) => ({ value }));
    },
  };
}

/**
 * Returns at most `maxCount` round ratios that cover `min` to `max` and include 1. The library's
 * logarithmic ticks leave a narrow range, such as 0.95 to 1.1, almost without labels.
 */
function listRatioTicks(min, max, maxCount) {
  const listCovering = (getTick) => {
    const ticks = [1];
    for (let index = -1; ticks[0] > min || ticks.length === 1; index--) {
      ticks.unshift(getTick(index));
      if (ticks.length > maxCount) {
        return null;
      }
    }
    for (let index = 1; ticks.at(-1) < max && ticks.length <= maxCount; index++) {
      ticks.push(getTick(index));
    }
    return ticks.length <= maxCount && ticks[0] > 0
      ? ticks.map((tick) => Number(tick.toPrecision(12)))
      : null;
  };
  const sequences = [
    ...[0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.25].map(
      (step) => (index) => 1 + index * step,
    ),
    (index) => 2 ** index,
    ...[1, 2, 5, 10, 100, 300].map((exponent) => (index) => 10 ** (exponent * index)),
  ];
  return sequences.map(listCovering).find(Boolean);
}
