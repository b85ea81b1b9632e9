# A mix delay could not be set while the other replica was down

**Found by.** The rerun of the script for `journal/bugs/sites/site-policy-lost-update.md`.

**Symptom.** `site policy --mix-delay` failed after 45 s with "no answer".

**Cause.** Without its peer, a replica accepted only restrictions, in case control ran on a backup. That guards against an edited old
policy that carries old permissions along. A changed mix delay is not carried along: it is the site's newest choice, whatever was lost.

**Fix.** The change is accepted, and `mix_delay_version` records it, so that a merge with any older policy keeps it. For the changes that are
still refused, the client now names the last refusal, also if its last attempt went to the paused replica.

**Test.** `SitePoliciesTest`, `SiteRestoreTest`. Both had required the refusal, which they still do for a declined project. `GatewayClientTest` checks the message.

**Cost.** The request waits up to 5 s for a paused peer.
