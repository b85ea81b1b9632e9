# `\N`, `nil` and `XXX-XX-XXXX` as exact identifiers merged persons

**Found by** reading the stop list.

**Symptom.** Twins with such a health number were one person.

**Cause.** The site empties its null markers only in new files, and the encoder's list lacked those and several words for "unknown".

**Fix.** The encoder's list has them, which covers stored rows at their next relink. Other encodings are unchanged.

**Test.** `LinkageScenarioTest.separatesRelativesWhoShareAPlaceholderHealthNumber`.

**Cost.** None.
