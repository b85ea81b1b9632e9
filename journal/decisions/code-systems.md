# Code systems and whole codes

**Problem.** Sites stored each code in upper case without punctuation, and `has_code` matched prefixes. Field cases gave 50 persons
for 20: RxNorm `1191` matched `1191222`, the Read codes `66h..` and `66H..` were one, and `C76-C80` included C7A. The
ICD-10-GM marker rule rejected `H01.00A` and cut `S02.11BG` short. The rules were selected by a column's name.

**Decision.** A column has a `CodeSystem`. Where the system is unknown or case-sensitive, sites store the code as sent. The
system is applied when a replica loads its rows, so old and new segments share one path.

| question | options | choice |
|---|---|---|
| `has_code` on ids | match whole codes silently; refuse | Refuse. One function name then has one meaning, and a user who expects descendants learns that there are none. |
| a number under an unknown system | refuse all; refuse none; refuse those that can be ids | The last. Refusing all would break CPT (`93306`), which the study queries use. SNOMED CT ids have at least 6 digits, and RxNorm's any number, hence `any_drug`. |
| spelling in standby shares | a larger alphabet; a 32-bit hash; two bits for each character | Two bits: exact, 18 planes a slot, and `has_code` costs no more gates. A row grows from 2,513 to 2,801 bits. |
| shares of release 0.3.0 | replace at the upgrade; at the first code with a spelling; at the next batch | The next batch. The first leaves a site unprotected during the upgrade, and the second tells operators about a record's value. |
| tabular order | a sort key at sites and in the circuit; convert ranges in the compiler | Convert. Sites and circuits keep alphabetical ranges. |

**Check against the public lists** (ICD-10-CM of 2021, 2025 and 2026, and WHO's of 2019; not part of the repository). All 100,188 codes
and categories are stored whole, with and without their dot and in either case, and match their own text as a prefix. The
subcategories `J09.X` and `M01.X` are refused as whole codes, since they read as wildcards. Of the 8,821 ranges between siblings that
include a lettered one, 865 are refused, and the others have exactly the codes of the tabular list, except for `J40-J4A`. The SQL oracle agrees on all.

**Wrong guesses.** Tabular order alone is wrong for `J40-J4A`: the block is named after its alphabetically last category, and
would lose asthma. 190 ICD-10-CM codes have the form of a marked ICD-10-GM code; the earlier list, written without the table, had about a third. A trailing X is not always a wildcard: `M21.6X` has the siblings `M21.61` and `M21.62`.
