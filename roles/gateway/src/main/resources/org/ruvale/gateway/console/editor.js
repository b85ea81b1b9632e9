// The query editor and its draft, which outlives a reload and the browser tab.

import { getProject } from "./api.js";

ace.config.set("useStrictCSP", true);
ace.config.set("basePath", "/console/lib/ace");

const editor = ace.edit("editor", {
  useWorker: false,
  mode: "ace/mode/yaml",
  displayIndentGuides: false,
  tabSize: 2,
  wrap: true,
  showPrintMargin: false,
  showFoldWidgets: false,
  behavioursEnabled: false,
  enableKeyboardAccessibility: true,
  enableMobileMenu: false,
  textInputAriaLabel: "Query",
});

/** Whether the text has edits that neither a template nor the history can bring back. */
let isEdited = false;
let errorRow = null;
let isReplacing = false;

/** Restores the project's draft, if any. Calls `onChange` after each later change of the text. */
export function initializeEditor(onChange) {
  // The tab's own edits come first, so that two tabs do not exchange their drafts on a reload.
  const tabDraft = JSON.parse(sessionStorage.getItem(getDraftKey()));
  const draft = tabDraft?.isEdited
    ? tabDraft
    : (JSON.parse(localStorage.getItem(getDraftKey())) ?? tabDraft);
  editor.session.setValue(draft?.text ?? "");
  isEdited = draft?.isEdited ?? false;
  editor.on("change", () => {
    saveDraft(!isReplacing);
    onChange();
  });
}

export function getQueryText() {
  return editor.getValue();
}

export function focusEditor() {
  editor.focus();
}

/** Replaces the text, after a confirmation if that discards edits. Returns whether it did. */
export function replaceQueryText(text, isUserText = false) {
  if (text === getQueryText()) {
    return true;
  }
  if (
    isEdited &&
    getQueryText().trim() !== "" &&
    !confirm("Replace your edited query? Undo (Ctrl+Z) brings it back.")
  ) {
    return false;
  }
  isReplacing = true;
  editor.setValue(text, -1);
  isReplacing = false;
  saveDraft(isUserText);
  return true;
}

/** Marks the line that `position`, such as `cohort (line 5), character 1`, names; or no line. */
export function markErrorLine(position = "") {
  if (errorRow !== null) {
    editor.session.removeGutterDecoration(errorRow, "error-line");
  }
  const match = position.match(/\bline (\d+)/);
  errorRow = match ? Number(match[1]) - 1 : null;
  if (errorRow !== null) {
    editor.session.addGutterDecoration(errorRow, "error-line");
  }
}

function getDraftKey() {
  return `draft:${getProject()}`;
}

function saveDraft(hasEdits) {
  isEdited = hasEdits;
  const draft = JSON.stringify({ text: getQueryText(), isEdited });
  // A template or a history entry can be loaded again, so it does not replace the tab's edits.
  if (isEdited || !JSON.parse(sessionStorage.getItem(getDraftKey()))?.isEdited) {
    sessionStorage.setItem(getDraftKey(), draft);
  }
  if (isEdited) {
    localStorage.setItem(getDraftKey(), draft);
  }
}
