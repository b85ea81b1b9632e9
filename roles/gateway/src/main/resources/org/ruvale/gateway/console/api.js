// Requests to the gateway that served this page. Credentials last as long as the browser tab.

import { getElement } from "./dom.js";

const WAIT_SECONDS = 3;
const RESPONSE_TIMEOUT_MILLISECONDS = 15_000;
const RETRY_DELAY_SECONDS = 1;
/** Refusals that describe the gateway that sent them, not the request. */
const GATEWAY_FAILURE_CODES = ["unavailable", "control_unavailable"];

/** An RFC 9457 problem document. */
class RefusalError extends Error {
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

export function getProject() {
  return sessionStorage.getItem("project");
}

export function saveCredentials(project, token) {
  sessionStorage.setItem("project", project);
  sessionStorage.setItem("token", token);
}

export function getProjectPath() {
  return `/v1/projects/${encodeURIComponent(getProject())}`;
}

/**
 * By default POSTs `body`, or GETs without one, and returns `{status, headers, text}`. Every request is
 * idempotent, so it is repeated until the gateway answers, or until `canRetry()` is false.
 * Throws a `RefusalError` unless the status is 2xx.
 */
export async function sendRequest(
  path,
  {
    body,
    method = body === undefined ? "GET" : "POST",
    canRetry = () => true,
    timeoutMilliseconds = RESPONSE_TIMEOUT_MILLISECONDS,
  } = {},
) {
  const headers = new Headers({
    Authorization: `Bearer ${encodeURI(sessionStorage.getItem("token"))}`,
    "Content-Type": "application/yaml",
    "Idempotency-Key": crypto.randomUUID(),
    Prefer: `wait=${WAIT_SECONDS}`,
  });
  let hasAbandonedCopy = false;
  do {
    const response = await fetchResponse(path, timeoutMilliseconds, {
      method,
      headers,
      body,
    }).catch(() => null);
    const problem = response?.problem;
    const isAnswered = response !== null && !GATEWAY_FAILURE_CODES.includes(problem?.code);
    getElement("connection").hidden = isAnswered;
    if (isAnswered && problem) {
      throw new RefusalError(hasAbandonedCopy ? addPossibleDebit(problem) : problem);
    }
    if (isAnswered) {
      return response;
    }
    hasAbandonedCopy = true;
    const delaySeconds = Number(response?.headers.get("Retry-After")) || RETRY_DELAY_SECONDS;
    await new Promise((resolve) => setTimeout(resolve, 1000 * delaySeconds));
  } while (canRetry());
  throw new Error(
    "The connection failed and the query was edited, so the earlier text was not sent again. It may be debited; if so, repeating it is free. History shows whether it ran.",
  );
}

/** The ledger has no entry of an `overloaded` refusal, so it would admit a late copy of the request. */
function addPossibleDebit(problem) {
  return problem.code === "overloaded" && !("debited" in problem)
    ? {
        ...problem,
        detail: `${problem.detail}. The query may be debited; if so, repeating it is free`,
      }
    : problem;
}

/** Rejects on a network error, a timeout, and an error page that is not a problem document. */
async function fetchResponse(path, timeoutMilliseconds, request) {
  const signal = AbortSignal.timeout(timeoutMilliseconds);
  const response = await fetch(path, { ...request, signal });
  const text = await response.text();
  const problem = response.ok ? null : JSON.parse(text);
  return { status: response.status, headers: response.headers, text, problem };
}

export async function fetchDocument(path, options) {
  return JSON.parse((await sendRequest(path, options)).text);
}

/** Follows `path` until the query is released, and passes each progress document on. */
export async function awaitResult(path, options, reportProgress) {
  let response = await sendRequest(path, options);
  while (response.status === 202) {
    reportProgress(JSON.parse(response.text));
    response = await sendRequest(`${response.headers.get("Location")}?format=rows`);
  }
  return {
    result: JSON.parse(response.text),
    newerEpoch: response.headers.get("Ruvale-Newer-Epoch"),
  };
}
