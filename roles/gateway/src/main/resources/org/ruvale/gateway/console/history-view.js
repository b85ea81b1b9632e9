// The project's queries, newest first, a page at a time.

import { getProjectPath, sendRequest } from "./api.js";
import { createElement, createTable, getElement, runAction } from "./dom.js";
import { listExactQueries } from "./query-text.js";
import { openHistoryEntry } from "./query-view.js";

const PAGE_SIZE = 25;

/** Shows a page. `cursors` has the `before` parameter of each page after the first, up to it. */
export async function loadHistory(cursors = []) {
  const before = cursors.length > 0 ? `&before=${cursors.at(-1)}` : "";
  const { text } = await sendRequest(`${getProjectPath()}/queries?limit=${PAGE_SIZE}${before}`);
  const page = JSON.parse(text);
  const queries = listExactQueries(text);
  const emptyMessage = cursors.length > 0 ? "No older queries." : "No queries yet.";
  getElement("history").replaceChildren(
    page.queries.length > 0
      ? createTable(page.queries.map((entry, index) => createRow(entry, queries[index], cursors)))
      : emptyMessage,
  );
  getElement("newer").disabled = cursors.length === 0;
  getElement("newer").onclick = () => runAction(() => loadHistory(cursors.slice(0, -1)));
  getElement("older").disabled = page.next_before === undefined;
  getElement("older").onclick = () => runAction(() => loadHistory([...cursors, page.next_before]));
}

function createRow(entry, exactQuery, cursors) {
  const openButton = createElement("button", { type: "button", class: "link" }, entry.name);
  openButton.onclick = () => runAction(() => openHistoryEntry(entry, exactQuery));
  const status = createElement(
    "span",
    { title: entry.detail ?? "" },
    entry.status === "refused" || entry.status === "failed"
      ? `${entry.status}: ${entry.code}`
      : entry.status,
  );
  if (entry.status === "running") {
    const cancelButton = createElement("button", { type: "button", class: "cancel" }, "Cancel");
    cancelButton.onclick = () => runAction(() => cancelQuery(entry, cursors));
    status.append(" ", cancelButton);
  }
  return {
    query: openButton,
    status,
    epsilon_spent: String(entry.epsilon_spent),
    epoch: entry.epoch,
    member: entry.member,
    submitted: new Date(entry.submitted_at).toLocaleString(),
    query_id: createElement("code", {}, entry.query_id),
  };
}

async function cancelQuery(entry, cursors) {
  if (confirm(`Cancel "${entry.name}"? A debit that was already made is not refunded.`)) {
    await sendRequest(`${getProjectPath()}/queries/${entry.query_id}`, {
      method: "DELETE",
    }).finally(() => loadHistory(cursors));
  }
}
