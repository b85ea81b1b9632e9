# A query's steps in the gateway

## Problem

`QueryRunner` gave the executor a callback that debited. To see that the debit precedes the first
opened value, a reader had to follow it through the retry loop, the hedge and the attempt.

| option | why not, or why |
|---|---|
| Debit first | `site_unavailable` would no longer be free. |
| Two calls, each with its own retry loop | The first must hand over open sessions, a queue slot and perhaps a hedge. A rerun after the debit fetches again, so the second loop would contain the first. |
| **One retry loop on its own thread, behind `awaitInputs` and `computeOutput`** | An attempt waits at a barrier that `computeOutput` opens. The executor knows nothing of the ledger. It adds two handoffs between virtual threads, which were not measured. |

## Shared plumbing

- `ErrorCode` holds each code's HTTP status and whether it is retryable. Deriving the second from the
  first does not work for all roles: a gateway's 409 is retryable and a site's is not. Control still
  stores the code as text, so no stored format changed.
- `ControlException` is a `RefusedException` that names control as its origin. One class is not enough: a site passes
  its own refusals to the client, and reports control's as `unavailable`.
- Guava's is the one cache library, since the share caches need its strict LRU order, so that three workers keep the
  same entries ([share-caches.md](share-caches.md)). Dropping Caffeine cost `LayoutCache` a second cache, as Guava has no
  expiry for each entry, and a timer, as it evicts only when it is used.
- The shuffler's pings and the watch of control's leader had fixed timeouts of 3 s and 0.9 s. These are now the minima
  of a `FailureDetector`, so a punctual peer is declared failed as soon as before, and a late one after up to 6 s and 3 s.
  Raft's election timeout is Ratis's own.
