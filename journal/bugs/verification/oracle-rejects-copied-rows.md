# The oracle rejected rows that a site had copied

At 42M records with ingest, the oracle stopped with "a batch corrects 31 ages of 0 birth dates", so no answer of
release 0.3.0 was checked at that size. One hospital had taken its most common name, without a birth date, for a shared
identity, and had copied those rows into a later batch to encode them again. The site stores such a copy with the flag of an
age correction. The oracle expected every flagged row to change an age. No test population was large enough for a name to
pass the site's limit.

Teaching the oracle the rule for shared identities was rejected: an oracle that repeats the product's rule checks nothing.
It now accepts a copy for any reason, and checks what must hold for all of them: the copy is of a live record that the batch's
file does not change, it has an age only if the file gave one, and the copies of a batch change the ages of at most three birth
dates. The first condition is stricter than before, when a copy of a withdrawal was not rejected here.

`OracleTest.copiesThatKeepTheirAgesChangeNoAnswer` has the case.
