# A code with a modifier was read as a range

**Found by** the independent test of the clients.

**Symptom.** `has_code(procedures, '27447-RT')` matched every code from 27447 to RT: 500 persons for 20.

**Cause.** Only a numeric pattern was suspected of being one code.

**Fix.** A hyphen is refused before one or two characters that follow four or more, and in medications also between ends whose digits are at different positions.
Its independent test found that a network description of 0.2.0 with such a pattern had become unreadable. Now only a query that uses the list is refused.

**Test.** `CodePatternsTest.ambiguousNotationIsRefused`.

**Cost.** A range such as `I509-I6` needs a longer end.

**Completion.** The same test then found `470-RT`, `M17-R`, `27447-RT50` and `27447-LTRT`: each rule had listed a kind of pattern that is no range. One rule now
says what a range is, and replaces those for modifiers and abbreviations. The end is at least as long as the start (in diagnoses, a category suffices), and has its letters and digits
at the same positions. `noCodeWithModifiersIsARange` tries 15 codes with all pairs of up to 12 modifiers. The rule also refuses `A00-B`, `A10BA-A11` and `5-820-5-83`, which have the shapes of `M17-R`,
`A02B-C01` and `20610-2550`. A suffix that is itself a code of the same format, as in `470-505`, cannot be told from a range.
On a cluster that was upgraded from 0.2.0, retries of five paid queries with such patterns returned their stored bytes without a debit.
