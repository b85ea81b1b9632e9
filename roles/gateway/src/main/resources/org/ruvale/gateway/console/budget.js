// The project's budget, which its other members spend too.

import { fetchDocument, getProjectPath } from "./api.js";
import { getElement } from "./dom.js";

/** Dispatches `change` when the budget differs from the one last loaded. */
export const budgetEvents = new EventTarget();

let project = null;
let requestCount = 0;

export async function loadBudget() {
  const requestNumber = ++requestCount;
  const loaded = await fetchDocument(getProjectPath());
  const isSuperseded = project !== null && requestNumber !== requestCount;
  if (isSuperseded || JSON.stringify(loaded) === JSON.stringify(project)) {
    return;
  }
  project = loaded;
  const unit = project.accounting === "zcdp" ? "rho" : "epsilon";
  const reservedAmount = project[`${unit}_reserved`];
  const reserved = reservedAmount > 0 ? `, ${reservedAmount} reserved` : "";
  const pin = project.pinned_epoch ? `; pinned to epoch ${project.pinned_epoch}` : "";
  getElement("budget").textContent =
    `${project.name}: ${unit} ${project[`${unit}_remaining`]} of ${project[`${unit}_total`]} left${reserved}${pin}`;
  budgetEvents.dispatchEvent(new Event("change"));
}

/** Returns why the query of the dry run `estimate` would be refused, or null. */
export function findRefusal(estimate) {
  if (estimate.within_budget) {
    return estimate.refusal?.detail ?? null;
  }
  if (estimate.rho) {
    return `${estimate.refusal.detail}.`;
  }
  const parameter = estimate.delta > project.delta_remaining ? "delta" : "epsilon";
  return `The query costs ${parameter} ${estimate[parameter]}, but the project has ${project[`${parameter}_remaining`]} left.`;
}

/** A pinned project runs every query on the pin's epoch, unless the query names another. */
export function isPinned() {
  return Boolean(project?.pinned_epoch);
}

export function formatCost(estimate) {
  const cost = estimate.rho ? `rho ${estimate.rho}` : `epsilon ${estimate.epsilon}`;
  return estimate.debited ? "for free" : `for ${cost}`;
}
