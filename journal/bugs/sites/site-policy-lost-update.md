# A confirmed denial was lost to another policy request

**Found by.** The independent tests of control and of the clients.

**Symptom.** Of four concurrent `site policy --deny` commands, all succeeded and two denials remained. A request that a
client had abandoned at a paused replica later reverted a denial. The project then got results.

**Cause.** `PUT /v1/policy` replaced the whole policy with no precondition from the client.

**Fix.** The document has a `version`, and the site compares it under control's compare-and-set. It is in the document,
and not an `ETag`, so that a script that reads, edits and writes the policy is protected unchanged. It is the policy's
update time, since a restore of control reuses register versions. A `PUT` without a version may not allow a declined
project. The command writes even an unchanged policy, which invalidates an abandoned `--undeny`.

**Test.** `SitePoliciesTest`; `SiteTest.confirmedDenialSurvivesConcurrentStaleAndUnversionedRequests`.

**Cost.** A script that allows a declined project with a literal document must read the version first.
