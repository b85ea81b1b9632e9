# A list of spaced ATC codes became other codes

**Found by.** The independent test of the clients.

**Symptom.** `A10B A02, C09A A05` was stored as four codes.

**Cause.** The pattern had to match the whole cell.

**Fix.** Spaced codes are joined wherever they stand in a list.

**Test.** `FileFormatsTest.readsCodeLists`.

**Cost.** None.
