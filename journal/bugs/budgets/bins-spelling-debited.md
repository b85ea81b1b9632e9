# `bins: [0.0, 100000.0]` was debited again after `[0, 100000]`

**Found by** the review of the known issues.

**Symptom.** A client that writes numbers as floats, or an editor that reformats them, turned a retry into a new query with a second debit and other noise.

**Cause.** The identity kept each edge's decimal places, because they appear in the labels.

**Fix.** Version 3 of the identity has each edge's value. Every field of the language now has a rule. The orders that remain
(`group_by`, `covariates`, `attrition`, `standardize.by`) determine which cell, coefficient or weight is which, and a literal's decimal places determine an expression's precision.

**Test.** `CanonicalQueryTest.decimalPlacesOfBinsDifferOnlyInVersion2`.

**Cost.** A result has the labels of the first submission. An entry of 0.2.0 with `0.0` is found only by that spelling, as control has only its hash.

**Two orders of `measures`** that differ in the position of a `count` share an identity but not a plan, so their noise is independent: the digest that keys it covers the order. While the first entry exists, the second
order gets its plan and result. If a restore lost that entry together with every journal of it, the second order is a new, debited query, like any other text. No two values share noise.
