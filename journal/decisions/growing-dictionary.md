# Adding columns and levels to a running network

## Problem

Columns were fixed at a node's start, and any difference in a column's digest refused every query until all organizations had restarted. OMOP and FHIR rows need five more
record types in every network, but `group_by: record_type` must keep its groups, and its three bit planes, where nobody uses them.

## Options for the record types

| option | why not |
|---|---|
| ten levels everywhere | Every existing result by `record_type` gains five empty cells, and the column a fourth plane. Every site's standby shares are replaced |
| an option of the network | An OMOP load then fails on a default network, until the authority acts |
| ten levels only in a query that names one | `group_by: record_type` silently drops event rows |
| **ten levels once a site has stored one, or in a query that names one** | chosen. It publishes one bit for the network, which is a property of an export and not of a person |

The bit is a register that a site writes before its commit, and again after a restore of control. It is only a hint: no answer is wrong without it.

## One mechanism for skew

The ledger's entry of a query has the digests of the columns under which it was compiled. A worker or site selects, for each digest, the prefix of its own levels that has it. A column without
such a prefix is absent, so only queries that read it fail. The first design put the level counts in each watermark. That needed control, the shuffler and the recovery of batches to carry them; the
segments' footers had them already.

A site serves an expression with fewer levels than its own only if no batch below the watermark was stored under more. It decides by footers and not by values, so a refusal says nothing about a row.
Cached shares need no check, since the range is part of an expression's text.

A replica refuses uploads if its peer's last batch has a column that it lacks. It would otherwise call a changed row unchanged, or drop the value when it copies a row to correct its age.

`concepts` and `value` would have added 40 planes and a code column to each row in memory, and eight code slots to each standby share. A footer now declares them only if the batch has a value, and
a site's column store has only what its footers declare. So the standard population's plans, columns and standby layout are those of before.

## Not built

Widening a number's range changes the offset of its planes. It still needs a restart, and refuses that column's queries meanwhile.
