// What all charts share: the figure, the palette, axis titles and exact tick labels.

import { createElement } from "./dom.js";

// The Okabe-Ito palette, which stays distinct under colour-vision deficiency.
export const COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"];
export const MUTED_COLOR = "#5b6770";
/** An upper estimate of the mean width of a character of a label. */
export const CHARACTER_WIDTH_PIXELS = 6.5;

const TICK_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 12 });

Chart.defaults.animation = false;
Chart.defaults.color = "#1b252c";
Chart.defaults.locale = "en";
Chart.defaults.maintainAspectRatio = false;
Chart.defaults.plugins.legend.labels.boxWidth = 12;
Chart.defaults.plugins.legend.onClick = null;

/**
 * Appends a figure to `container`. `configureChart(width)` returns the chart's `height`, `data` and
 * `options`, and is called again when the figure's width changes.
 */
export function drawChart(container, type, caption, configureChart) {
  const canvas = createElement("canvas", { role: "img", "aria-label": caption });
  const frame = createElement("div", { class: "chart" }, canvas);
  container.append(createElement("figure", {}, frame, createElement("figcaption", {}, caption)));
  const chart = new Chart(canvas, { type });
  const updateChart = () => {
    const { height, data, options } = configureChart(frame.clientWidth);
    frame.style.height = `${height}px`;
    Object.assign(chart, { data, options });
    chart.update();
  };
  updateChart();
  new ResizeObserver(() => {
    if (frame.clientWidth > 0) {
      requestAnimationFrame(() => frame.isConnected && updateChart());
    }
  }).observe(frame);
}

/** Empties `container`, and releases its charts. */
export function removeCharts(container) {
  for (const canvas of container.querySelectorAll("canvas")) {
    Chart.getChart(canvas).destroy();
  }
  container.replaceChildren();
}

/** Returns the options of a numeric axis of `length` pixels, whose tick labels are not rounded. */
export function createValueAxis(title, length) {
  return {
    type: "linear",
    title: { display: true, text: wrapText(title, length) },
    ticks: { callback: (value) => TICK_FORMAT.format(value), maxRotation: 0, includeBounds: false },
  };
}

/** Splits `text` into at most `maxLineCount` lines of about `width` pixels. */
export function wrapText(text, width, maxLineCount = 3) {
  const length = Math.max(8, Math.floor(width / CHARACTER_WIDTH_PIXELS));
  const pattern = new RegExp(
    `\\S.{0,${length - 1}}(?=\\s|$)|\\S{1,${length - 1}}[_=]|\\S{1,${length}}`,
    "gu",
  );
  const lines = text.match(pattern) ?? [];
  return lines.length > maxLineCount
    ? [...lines.slice(0, maxLineCount - 1), `${lines[maxLineCount - 1]}…`]
    : lines;
}
