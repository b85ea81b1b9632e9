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
- One cache library was the aim, and two remain. The share caches need Guava's strict LRU order, so
  that three workers keep the same entries ([share-caches.md](share-caches.md)). `LayoutCache` and
  `ReadinessProbe` use Caffeine's asynchronous loading, and the first its expiry for each entry. Dropping
  either library would mean writing that part ourselves.
