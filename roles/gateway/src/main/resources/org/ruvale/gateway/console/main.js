// Sign-in, navigation and the site view.

import { fetchDocument, getProject, saveCredentials } from "./api.js";
import { budgetEvents, loadBudget } from "./budget.js";
import { createSummary, getElement, runAction, showError } from "./dom.js";
import { loadHistory } from "./history-view.js";
import { initializeQueryView } from "./query-view.js";
import { loadReference } from "./reference-view.js";

const BUDGET_POLL_INTERVAL_MILLISECONDS = 5000;
const VIEW_LOADERS = {
  query: async () => {},
  history: loadHistory,
  sites: loadSiteStatus,
  reference: loadReference,
};

let isSignedIn = false;

async function loadSiteStatus() {
  getElement("site-status").replaceChildren(createSummary(await fetchDocument("/v1/status")));
}

async function showView() {
  const requested = location.hash.slice(1);
  const current = Object.hasOwn(VIEW_LOADERS, requested) ? requested : "query";
  for (const name of Object.keys(VIEW_LOADERS)) {
    getElement(`${name}-view`).hidden = name !== current;
    document.querySelector(`nav a[href="#${name}"]`).setAttribute("aria-current", name === current);
  }
  await VIEW_LOADERS[current]();
}

async function pollBudget() {
  if (!document.hidden) {
    await loadBudget().catch((error) => {
      showError(error);
      // After a revocation, the new dry run fails too and disables Run.
      budgetEvents.dispatchEvent(new Event("change"));
    });
  }
  setTimeout(pollBudget, BUDGET_POLL_INTERVAL_MILLISECONDS);
}

async function openSession() {
  await loadBudget();
  // The form may be submitted again while the first request is pending.
  if (isSignedIn) {
    return;
  }
  isSignedIn = true;
  getElement("sign-in").hidden = true;
  await initializeQueryView();
  getElement("navigation").hidden = false;
  window.onhashchange = () => runAction(showView);
  pollBudget();
  await showView();
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  saveCredentials(getElement("project").value.trim(), getElement("token").value.trim());
  runAction(openSession);
};
getElement("sign-out").onclick = () => {
  sessionStorage.clear();
  location.reload();
};
getElement("sign-in").hidden = false;
if (getProject() !== null) {
  runAction(openSession);
}
