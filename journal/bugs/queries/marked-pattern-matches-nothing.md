# A diagnosis that ends in G was not found by its own text

**Found by** the independent test of the clients.

**Symptom.** `has_code(diagnoses, 'M79.6G')` was paid, and matched none of the 200 records with that code.

**Cause.** Sites [drop or reject an attached marker](../input/attached-diagnosis-marker.md), and patterns kept it.

**Fix.** Both use `DiagnosisMarker`, and a pattern that starts at a code with the marker G is refused with the code to write instead. Dropping the G silently would also match `M79.6H`, which is another code in Sweden.
A first fix refused all markers, and its independent test showed that `M80.0A` is the prefix of valid codes.

**Test.** `CodePatternsTest.ambiguousNotationIsRefused`.

**Cost.** Rows that 0.2.0 stored with a marker are found only by their code without it.
