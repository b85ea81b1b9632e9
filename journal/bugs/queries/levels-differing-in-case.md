# Levels that differ only in case were stored as the first

**Found by.** The independent test of the clients.

**Symptom.** With the levels `AA`, `Aa` and `aa`, all 90 persons had `AA`.

**Cause.** The first level that was equal ignoring case was taken.

**Fix.** An exact level is preferred. A cell that matches several only inexactly still gets the first.

**Test.** `FormatSettingsTest.levelsThatDifferInCaseStayDistinct`.

**Cost.** None. Stored rows need to be sent again.
