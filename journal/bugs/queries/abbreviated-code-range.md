# A range with an abbreviated end matched other chapters

**Found by** the independent test of the clients.

**Symptom.** `C09A-D`, meant as C09A to C09D, also matched C10 and all of group D. `5-820-829` matched the OPS chapters 6 to 8.

**Cause.** An abbreviation was suspected only if both ends were digits, and the end had at most two.

**Fix.** An end is refused if it is shorter than the start, and has letters and digits where the start's last characters have them.
A full diagnosis category, and an end that only lacks the start's last character, remain prefixes. A first fix also exempted an end
that is a prefix of the start; an independent review showed that `C03A-C` then matched the rest of group C.

**Test.** `CodePatternsTest`.

**Cost.** Some unambiguous ranges, such as `C09AA01-C10`, must be written with ends of equal length.

**Completion.** `5-55-56` was read as 5-55 to 5-69: an end that is one character shorter and has the same first character was taken for a prefix. That no longer holds if only the start has a chapter or a dot (`CodePatternsTest`).
