# An edited code list kept nodes from loading any later description

**Found by** the independent test of the operator's tools.

**Symptom.** After a code list was added to `network.yaml`, running nodes refused that version and every later one, with `/health` 200. A removed gateway still released results.

**Cause.** A node refused a whole description whose dictionary or linkage settings differed from those of its start.

**Fix.** It keeps those two parts until its next start, reports `restart_required`, and loads the rest at once. A description that it does refuse shows as `description_refused`.

**Test.** `NetworkFileTest`.

**Cost.** None.
