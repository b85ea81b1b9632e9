# `\N` and `NaT` in identifiers merged strangers

**Found by.** The independent test of the clients.

**Symptom.** Persons with `\N` as their address agreed on it.

**Cause.** The site applied its null markers only to clinical cells.

**Fix.** It empties them in identifiers too, which needs no new encoder. In a name, a marker of letters only is kept,
except `NaN` and `NaT` in that case.

**Test.** `FormatSettingsTest`.

**Cost.** Stored rows keep the marker until they are sent again.
