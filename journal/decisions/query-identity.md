# A query's identity, and its final states

## Problem

Release 0.1.0 identified a query by its plan's digest. The plan covers the sites, `min_cell_size`,
delta and every choice of the compiler, so after any change a retry was debited again and got another
answer. A debited query whose plan or layout no longer existed stayed open, and kept its epoch, for ever.

## The identity

| option | why not, or why |
|---|---|
| Keep each release's compiler to compute old digests | It also needs every earlier network description. |
| The compiler's canonical text | A query that a new release or a lower `max_query_epsilon` refuses has none, so its stored result would be unreachable. |
| Let control parse the stored texts | The state machine would depend on the query language, and a later change would make a replay differ. |
| **A canonical form from the syntax alone; control only hashes it** | The text that 0.1.0 stored is such a form, so loading an old snapshot builds the index from hashes. |

`CanonicalQuery` keeps a field without a rule as it is spelled. A missing rule can thus cost a second
debit for a reformatted query, but never returns another query's result.

The first version normalized code lists as 0.1.0 did, by removing dots. With wildcards that was wrong:
`L01.x` is all of L01, `L01X` is one of its groups, and both would have had one stored result. Patterns
now stay as typed, and the earlier normalization only finds entries of 0.1.0.

An empty `cohort:` has the canonical form of the query without it, and must still be refused. So an
invalid document gets a stored result only if its canonical form is invalid too.

## Debited, but not stored, when the plan changes

Control cannot know whether a gateway has reconstructed the output, and the aggregators have opened a
noisy capacity. The noise is keyed by the plan's digest, so another plan is a second sample.

| option | why not, or why |
|---|---|
| Run the new plan on the old debit | One debit pays for two samples, and the workers' check of the debit would no longer bind a gateway. |
| Run the new plan with the old noise | Two values share noise, so their difference is exact. |
| Refund | The first sample may have been seen. |
| Debit again at a retry | Clients retry by themselves, also with an explicit epoch. |
| **Rerun the admitted plan, or else end the query** | The entry records the number of sites, `min_cell_size` and delta. Only an upgrade or a stricter limit loses the answer. |

Workers compare their plan with the admitted one before the debit. Otherwise a gateway that had not
yet loaded a new limit would debit a plan that no worker evaluates.

Sites evaluate some unchanged expressions differently in this release, so the plan's digest got a new
version: an equal digest would have shared noise with a result of 0.1.0.

A lost layout is not recomputed. It is the sum of incremental segments, each in a random order, and a
relink has another content digest, hence other noise.

## Bounds

- A result's size is estimated from the query, as a table whose rows repeat their labels. Any other
  failure after the debit that is not a missing site or worker ends the query.
- Adoption is a log entry with a count, and its delay doubles. A query that crashes its gateway is
  thus retried less often also across restarts.
- Refusals at admission are ledger entries, so they needed a limit: 4 MiB for each project, with each
  counted as at least 4 KiB. The 65,536 remembered responses no longer hold query texts, which could
  have taken 16 GiB.

## Tokens

Gateways sent the hash that control stored, so a backup and a gateway's certificate admitted queries.
Hashing that hash again would have left old logs and backups valid. Sending the token would show it to
control's leader. New tokens therefore have a derived secret, and only those of 0.1.0 are sent as they are.
