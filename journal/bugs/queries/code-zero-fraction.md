# The code `5820.00` lost its zeros

**Found by.** The independent test of the clients.

**Symptom.** It was stored as `5820`, which the pattern `5-820.00` does not match.

**Cause.** Any fraction of zeros was taken for that of an exported float.

**Fix.** Four digits with the fraction `.00` are kept whole. A float is exported with one zero.

**Test.** `FormatSettingsTest.keepsTheZeroFractionOfACodeBesideOtherFractions`.

**Cost.** A four-digit code exported with two decimals is stored with them; its prefix still matches. `5820.0` stays `5820`.
