# Query planning

## Problem

One query has to run in three places: in plaintext at sites, on shares at aggregators, and as
post-processing at a gateway. Bytes between operators are the limit, and no error may depend on a
record's value.

## Decisions

**Nulls are lowered before the plan.** The first sketch gave every expression node a null flag, which
both back ends would have had to implement. Instead the binder turns each SQL value into two total
integer expressions, a value and a presence flag, and ordinary constant folding removes the flags
that cannot be 0. The circuit has no null logic, and a `where` with all its null tests is one plane.

**Values are `offset + bits`.** Interval analysis gives each node its width, and overflow is a compile
error. Adding a constant and negating cost no gate.

**Work on the index record moves to the sites when that is narrower.** The planner compares the width
of the largest subexpressions of the index record with the width of their stored inputs. For
`examples/readmission.yaml`, bands, diagnosis and the age test are 5 planes. Sharing age, its null
flag and the two code tests would be 10, and would leave the comparisons to the aggregators. With
three filter flags, the query shares 8 planes beside the two dates. Unused variables are dropped.

**Windows subtract once.** `start_date - anchor` costs 16 ANDs, and each bound is then a comparison
with a constant. The direction of the subtraction makes a bound of 0 or 1 day the free top bit, and
comparisons split their runs of bits at aligned positions, so that they share subtrees.
`ExpressionCompilerTest` holds the counts: at most 31 ANDs a record for `1..30` with `to: 0`, and at
most 40 with a 90-day window as well. On paper, comparing each bound directly takes 32 and 48, plus
an addition for each person and bound.

## What was dropped

**Narrow dates for order and windows.** The first planner inferred date bounds from `where`, cut the
order key and window dates to their low bits (10 instead of 16 for one year), and added site flags for
dates outside the bounds. It was removed before it was timed, for two reasons. The readmission window is
anchored on `end_date`, which `where` does not bound, so it gained nothing there. And narrowing makes
the comparison specific to the query, whereas the aggregators cache record order and windows across
queries when the dates are canonical. `DateBounds` still narrows dates that are *values*, as in a
survival time. A [later design](record-circuits.md#narrow-dates) narrows both, and keeps the matrices shared.

**A netlist of its own in the expression compiler.** The gate graph of `mpc` already merges equal
gates and removes dead ones, so the compiler is a pure function from wires to wires.

## Cost

Compiling the readmission query took 2.7 ms (one warm run on a busy machine).

## What a trial of 19 study queries found

The generated queries passed, but they are built from the implementer's idea of the language. We then
wrote 19 queries as studies would need them (`study-queries.yaml` has them, adjusted), and 42 probes of
likely mistakes.

| finding | change |
|---|---|
| A mean of summed costs with `max: 10000000` was refused, because the squares overflow 64 bits. | Ranges above 2^23 steps are rounded to a power of ten. Rounding only the square was rejected on paper: the variance subtracts two terms of size R^2, so a rounding bias of 5 becomes an error of 5R. |
| A linear regression on `record_type` was suppressed, although `index.where` excluded the empty levels. | The compiler substitutes each level into the cohort, and drops those that fold to false. |
| `sum(cost) * count * 10.5` exceeds 60 bits, because a person may have 2^20 records. | Not changed; the error now shows `LEAST(count, 1000)`. A lower bound on records would make large clusters wrap or be refused. |
| The engine and the oracle disagreed on `medications IS NOT NULL`. | The oracle was wrong: it loaded an empty cell as an empty list. The generator had never tested a codes column for null, and now does. |
| "did you mean 'mean'" for `median`; no fix for an unquoted date or level, or a missing field | Stricter suggestions, and an example in each of those errors. |
