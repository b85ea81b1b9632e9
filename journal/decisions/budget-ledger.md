# The budget ledger

## Problem

A budget must be debited durably before any output leaves, never be exceeded, and never be debited
twice for one query, while gateways crash or pause and clients retry at other gateways. A query that
a dead site blocks must cost nothing.

## Options

Only the last was built; the others were rejected on paper.

| option | log entries for a query | why not, or why |
|---|---|---|
| Debit at admission | 2 | A site outage costs budget. A refund after the debit is unsafe, because control cannot know whether an output share has left. |
| Debit after evaluation, with no reservation | 2 | Concurrent queries all evaluate, and most are then refused. Nothing pins the epoch for a retry. |
| **Reserve, debit, store** | 3 | Refund and debit are compare-and-set on the attempt, so exactly one wins. Aggregators read the debit before they send a share, so a refund proves that none left. |

## Decisions

- **The id is a digest of project, query and epoch.** An idempotency key from the client would let two
  keys pay twice for one answer. The query was at first its plan; see [query-identity.md](query-identity.md).
- **A debited query is never refunded.** Noise repeats for the same plan and epoch, so any gateway can
  rerun it without a new privacy loss, and the first stored result is final.
- **Amounts are exact decimals.** In doubles, 0.1 + 0.2 exceeds 0.3, and the second query of such a
  budget would be refused.
- **Time enters as part of a log entry.** Reservations expire by an entry that the leader proposes
  10 s after their deadline, so that a gateway can first refund with the real cause.
- **A site's policy is checked at admission, at the debit and by each aggregator**, because cached
  columns can answer without the site.

## What failed

Ratis's linearizable read skips the majority round once a commit index has been confirmed, so a
leader that resumed from a pause answered from stale state. `ReadBarrier` now asks a majority for
their term at each read.

## Measured

`GatewayApiTest` sends 30 queries of epsilon 0.1 four times each, at once, through two gateways,
against a budget of 1: exactly 10 queries are released, to 40 requests, and 1 is spent. At 10
queries/s on 100,000 persons, the slowest query waited 0.54 to 0.85 s when the leader was killed and
1.02 to 1.25 s when it was paused, in three runs each, and none was refused.
