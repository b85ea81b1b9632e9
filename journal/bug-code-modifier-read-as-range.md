# A code with a modifier was read as a range

**Found by** the independent test of the clients.

**Symptom.** `has_code(procedures, '27447-RT')` matched every code from 27447 to RT: 500 persons for 20.

**Cause.** Only a numeric pattern was suspected of being one code.

**Fix.** A hyphen is refused before one or two characters that follow four or more, and in medications also between ends whose digits are at different positions.
Its independent test found that a network description of 0.2.0 with such a pattern had become unreadable. Now only a query that uses the list is refused.

**Test.** `CodePatternsTest.ambiguousNotationIsRefused`.

**Cost.** A range such as `I509-I6` needs a longer end.
