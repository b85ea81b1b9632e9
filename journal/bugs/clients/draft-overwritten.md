# A history entry overwrote the saved draft

**Found by** the independent test of the console.

**Symptom.** The draft was gone after a reload, also when another tab had opened the entry.

**Cause.** The editor's change event saved each replacement as an edit.

**Fix.** A replacement is no edit, a reload prefers an edited draft, and the editor gets the focus, so that Undo works.

**Test.** `ConsoleTest.keepsADraftUntilItsReplacementIsConfirmed`.

**Cost.** None.
