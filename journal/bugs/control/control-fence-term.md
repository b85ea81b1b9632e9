# A candidate could be ahead of the term that fences it

**Found by** the argument in [control-recovery.md](../../decisions/control-recovery.md). It was never seen.

**Symptom.** An unreachable candidate three or more terms ahead could still count a vote that a member with an old disk had
forgotten.

**Cause.** A starting member raised the others' term by only 2.

**Fix.** The step is 65,536. To be that far ahead, a candidate needs as many passed pre-votes whose requests all reach no witness.

**Tests.** `RecoveryTest.startWithoutAllMembersFencesACandidateThatIsManyTermsAhead`.

**Cost.** Terms grow faster; they have 63 bits.
