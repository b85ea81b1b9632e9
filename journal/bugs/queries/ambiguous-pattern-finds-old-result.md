# `[L01.x]` got the result that 0.1.0 had stored for `[L01X]`

**Found by** the independent test of the operator's tools.

**Symptom.** After an upgrade from 0.1.0, a count of the medications `[L01.x]` was 40, the stored count of `[L01X]`. All of L01 has 100.

**Cause.** The compiler refuses `L01.x` as ambiguous, but a refused query still gets a result that an earlier release stored for it. The identity of 0.1.0 has no dots or lower case.

**Fix.** That identity keeps a pattern with an ambiguous x as typed, so it finds nothing, and the researcher gets the compiler's message.

**Test.** `CanonicalQueryTest.ambiguousPatternHasItsOwnIdentityOfVersion1`.

**Cost.** Whoever typed `L01.x` under 0.1.0 is refused too, without a debit; control does not have that spelling. `L01X`, which is what 0.1.0 computed, returns the stored result.
