// The query view: validation while typing, the Run button, and the actions on a result.

import { awaitResult, fetchDocument, getProjectPath, sendRequest } from "./api.js";
import { budgetEvents, findRefusal, formatCost, isPinned, loadBudget } from "./budget.js";
import {
  createElement,
  createSummary,
  createTable,
  formatValue,
  getElement,
  runAction,
  showError,
} from "./dom.js";
import {
  focusEditor,
  getQueryText,
  initializeEditor,
  markErrorLine,
  replaceQueryText,
} from "./editor.js";
import { formatQuery } from "./query-text.js";
import { showResult } from "./result-view.js";

const COUNT_TEMPLATE_PATH = "/console/count.yaml";
/** The Run button and its message show these fields of a dry run. */
const HIDDEN_ESTIMATE_FIELDS = {
  status: null,
  query_id: null,
  stored: null,
  free: null,
  within_budget: null,
  refusal: null,
};
const VALIDATION_DELAY_MILLISECONDS = 300;
/** A refusal can end without an edit, as when the query's epoch is published. */
const REVALIDATION_DELAY_MILLISECONDS = 2000;
/** The `{text, queryId}` of the running query, which outlives a reload. */
const RUNNING_QUERY_KEY = "running-query";
/** The standard population has about this many times the persons of the dummy data. */
const DUMMY_EPSILON_FACTOR = 200;
/** The gateway ends a query on dummy data after 60 s. */
const DUMMY_DATA_OPTIONS = { timeoutMilliseconds: 75_000 };

/** `updateControls` derives every control from this state and the editor's text. */
const state = {
  /** The last dry run: `{text, estimate, refreshEstimate}`, or `{text, error}`. */
  validation: null,
  /** The progress message of the running query, or null. */
  progress: null,
  /** The result on the page: `{text, result, newerEpoch, dummyText}`. */
  shown: null,
};
let dictionary = [];
let validationTimer;
let validationCount = 0;

export async function initializeQueryView() {
  const [schema, exampleNames] = await Promise.all([
    fetchDocument("/v1/schema"),
    fetchDocument("/console/examples"),
  ]);
  dictionary = schema.columns;
  showDictionary();
  initializeEditor(() => {
    getElement("error").hidden = true;
    getElement("predictions").replaceChildren();
    scheduleValidation();
  });
  budgetEvents.addEventListener("change", scheduleValidation);

  const selector = getElement("template");
  selector.replaceChildren(
    new Option("Load a template…", ""),
    new Option("count", COUNT_TEMPLATE_PATH),
    ...exampleNames.map(
      (name) => new Option(name.replaceAll("-", " "), `/console/examples/${name}.yaml`),
    ),
  );
  selector.onchange = () => {
    const path = selector.value;
    selector.value = "";
    runAction(() => loadTemplate(path).then(focusEditor));
  };
  getElement("run").onclick = () => {
    // A query is free only at the dry run's epoch, and a pin can change the default epoch.
    const { free, epoch, query_id: queryId } = state.validation.estimate;
    runAction(() => runQuery(free ? `&epoch=${epoch}` : "", queryId));
  };
  getElement("run-dummy").onclick = () => runAction(runOnDummyData);
  getElement("assumptions").onsubmit = (event) => {
    event.preventDefault();
    runAction(predictReleases);
  };
  getElement("refresh").onclick = () => {
    const { query_id: queryId } = state.validation.refreshEstimate;
    runAction(() => runQuery(`&epoch=${state.shown.newerEpoch}`, queryId));
  };
  getElement("restore").onclick = () => replaceQueryText(state.shown.text, true);
  getElement("export").onclick = () => runAction(() => exportCsv(state.shown));
  if (getQueryText().trim() === "") {
    await loadTemplate(COUNT_TEMPLATE_PATH);
  }
  scheduleValidation();
  const runningQuery = JSON.parse(sessionStorage.getItem(RUNNING_QUERY_KEY));
  if (runningQuery !== null) {
    runAction(() => resumeQuery(runningQuery));
  }
}

/** Shows the query of the history's `entry`, with its result if it has one. This spends nothing. */
export async function openHistoryEntry(entry, exactQuery) {
  let text = formatQuery(exactQuery, { title: entry.title });
  if (entry.debited) {
    const path = `${getProjectPath()}/queries?dry_run=true`;
    const estimate = await fetchDocument(path, { body: text }).catch(() => null);
    if (estimate?.epoch !== entry.epoch) {
      text = formatQuery(exactQuery, { title: entry.title, epoch: entry.epoch });
    }
  }
  if (!replaceQueryText(text)) {
    return;
  }
  addEventListener("hashchange", focusEditor, { once: true });
  location.hash = "query";
  if (entry.status === "released") {
    const path = `${getProjectPath()}/queries/${entry.query_id}?format=rows`;
    setResult(text, await awaitResult(path, {}, () => {}));
  }
}

function showDictionary() {
  const rows = dictionary.map((column) => ({
    column: column.name,
    kind: column.kind,
    values:
      column.levels ??
      column.system ??
      (column.min === undefined ? "" : `${formatValue(column.min)} to ${formatValue(column.max)}`),
  }));
  getElement("dictionary").replaceChildren(createTable(rows));
}

async function loadTemplate(path) {
  replaceQueryText((await sendRequest(path)).text);
}

function scheduleValidation() {
  validationCount++;
  updateControls();
  clearTimeout(validationTimer);
  validationTimer = setTimeout(validateQuery, VALIDATION_DELAY_MILLISECONDS);
}

async function validateQuery() {
  const validationNumber = validationCount;
  const isCurrent = () => validationNumber === validationCount;
  const validation = { text: getQueryText() };
  const estimateCost = (parameters) =>
    fetchDocument(`${getProjectPath()}/queries?dry_run=true${parameters}`, {
      body: validation.text,
      canRetry: isCurrent,
    });
  try {
    validation.estimate = await estimateCost("");
    if (state.shown?.newerEpoch && state.shown.text === validation.text && !isPinned()) {
      validation.refreshEstimate = await estimateCost(`&epoch=${state.shown.newerEpoch}`).catch(
        () => undefined,
      );
    }
  } catch (error) {
    validation.error = error;
  }
  if (isCurrent()) {
    state.validation = validation;
    const { estimate, error } = validation;
    markErrorLine(error?.problem?.position);
    getElement("estimate").replaceChildren(
      error
        ? ""
        : createSummary({ ...estimate, ...HIDDEN_ESTIMATE_FIELDS, sites: estimate.sites.length }),
    );
    updateControls();
    if (error ? !error.problem?.position : estimate.refusal) {
      validationTimer = setTimeout(validateQuery, REVALIDATION_DELAY_MILLISECONDS);
    }
  }
}

/** Shows each measure's chance of release for the assumed counts. This spends nothing. */
async function predictReleases() {
  const text = getQueryText();
  const assumptions = encodeURIComponent(getElement("assume").value);
  getElement("predictions").replaceChildren();
  const { predictions } = await fetchDocument(
    `${getProjectPath()}/queries?dry_run=true&assume=${assumptions}`,
    { body: text },
  );
  if (text === getQueryText()) {
    getElement("predictions").replaceChildren(createTable(predictions));
  }
}

/** Runs the editor's text. After a lost connection it is sent again only while it is unchanged. */
async function runQuery(parameters, queryId) {
  const text = getQueryText();
  sessionStorage.setItem(RUNNING_QUERY_KEY, JSON.stringify({ text, queryId }));
  await showRun(text, () => submitQuery(text, parameters, { body: text }));
}

/** Follows the query that was running before a reload. This submits nothing. */
async function resumeQuery({ text, queryId }) {
  const path = `${getProjectPath()}/queries/${queryId}?format=rows`;
  await showRun(text, () => awaitResult(path, {}, showProgress));
}

/** A model counts only if at most half of its coefficients are null. */
function hasEstimate({ suppressed, coefficients = [] }) {
  if (suppressed || coefficients === null) {
    return false;
  }
  return 2 * coefficients.filter((value) => value === null).length <= coefficients.length;
}

/** If the generated population is too small for any estimate, it imitates the noise of a large one. */
async function runOnDummyData() {
  const text = getQueryText();
  const runText = async (body) => ({
    ...(await submitQuery(text, "&dummy_data=true", { ...DUMMY_DATA_OPTIONS, body })),
    dummyText: body,
  });
  await showRun(text, async () => {
    const run = await runText(text);
    const { query, epsilon, cells, measures } = run.result;
    if ((cells ?? Object.values(measures).flat()).some(hasEstimate) || epsilon === undefined) {
      return run;
    }
    const { budget_share: _, ...fields } = query;
    const scaledText = JSON.stringify({ ...fields, epsilon: DUMMY_EPSILON_FACTOR * epsilon });
    const scaledRun = await runText(scaledText).catch(() => run);
    if (scaledRun !== run) {
      scaledRun.result.all_warnings.unshift(
        `the dummy data has too few persons for an estimate at epsilon ${epsilon}, so this run has the relative noise of ${DUMMY_EPSILON_FACTOR} times as many`,
      );
    }
    return scaledRun;
  });
}

function submitQuery(text, parameters, options) {
  const path = `${getProjectPath()}/queries?format=rows${parameters}`;
  return awaitResult(path, { ...options, canRetry: () => text === getQueryText() }, showProgress);
}

/** Shows the progress of `fetchResult`, and then its result as that of `text`. */
async function showRun(text, fetchResult) {
  showProgress({});
  try {
    setResult(text, await fetchResult());
  } finally {
    sessionStorage.removeItem(RUNNING_QUERY_KEY);
    state.progress = null;
    state.validation = null;
    scheduleValidation();
    loadBudget().catch(showError);
  }
}

function showProgress({ unavailable_sites: sites = [] }) {
  state.progress = sites.length > 0 ? `Waiting for ${sites.join(", ")}…` : "Running…";
  updateControls();
}

function setResult(text, { result, newerEpoch, dummyText }) {
  state.shown = { text, result, newerEpoch, dummyText };
  state.validation = null;
  scheduleValidation();
  showResult(result, dictionary);
}

function updateControls() {
  const text = getQueryText();
  const { estimate, refreshEstimate, error } =
    state.validation?.text === text ? state.validation : {};
  const canRun = (cost) =>
    state.progress === null && cost !== undefined && findRefusal(cost) === null;
  const errorMessage = error?.message ?? (estimate ? findRefusal(estimate) : null);
  const validMessage =
    estimate &&
    (estimate.debited ? "The query is valid, and already paid for." : "The query is valid.");
  getElement("validation").textContent =
    state.progress ?? errorMessage ?? validMessage ?? "Checking…";
  getElement("validation").classList.toggle(
    "error",
    state.progress === null && errorMessage !== null,
  );
  getElement("run").disabled = !canRun(estimate);
  getElement("run-dummy").disabled = state.progress !== null;
  getElement("run").textContent = estimate ? `Run ${formatCost(estimate)}` : "Run";

  const isStale = state.shown !== null && state.shown.text !== text;
  getElement("stale").hidden = !isStale;
  getElement("result-body").classList.toggle("stale", isStale);
  getElement("export").disabled = isStale;
  const shownEpoch =
    isStale || state.shown?.result.dummy_data ? undefined : state.shown?.result.epoch;
  const isOtherEpoch = Boolean(shownEpoch && estimate && estimate.epoch !== shownEpoch);
  getElement("other-epoch").hidden = !isOtherEpoch;
  getElement("other-epoch").textContent = isOtherEpoch
    ? `This result is of epoch ${shownEpoch}, but the query in the editor runs on epoch ${estimate.epoch}.`
    : "";
  const refreshButton = getElement("refresh");
  refreshButton.hidden = isStale || refreshEstimate === undefined;
  refreshButton.disabled = refreshButton.hidden || !canRun(refreshEstimate);
  if (!refreshButton.hidden) {
    refreshButton.textContent = `Run on epoch ${state.shown.newerEpoch} ${formatCost(refreshEstimate)}`;
    refreshButton.title = findRefusal(refreshEstimate) ?? "";
  }
}

/** A result on dummy data is not stored, but the gateway keeps the last few. */
async function exportCsv({ dummyText: body, result }) {
  const queryId = result.query_id;
  const path = `${getProjectPath()}/queries`;
  const { text } = await (result.dummy_data
    ? sendRequest(`${path}?format=csv&dummy_data=true`, { ...DUMMY_DATA_OPTIONS, body })
    : sendRequest(`${path}/${queryId}?format=csv`));
  const csv = result.dummy_data ? text : appendEpochColumn(text, result);
  const href = URL.createObjectURL(new Blob([csv], { type: "text/csv" }));
  createElement("a", { href, download: `ruvale-${queryId}.csv` }).click();
  URL.revokeObjectURL(href);
}

/** A line break in quotes belongs to a label. A group that is named `epoch` keeps that name. */
function appendEpochColumn(csv, { epoch, columns }) {
  let cell = columns.includes("epoch") ? "result_epoch" : "epoch";
  return csv.replace(/"[^"]*"|\r\n/g, (token) => {
    if (token !== "\r\n") {
      return token;
    }
    const lineEnd = `,${cell}\r\n`;
    cell = epoch;
    return lineEnd;
  });
}
