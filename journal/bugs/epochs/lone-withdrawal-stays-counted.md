# An acknowledged withdrawal stayed counted without a bound

**Found by** the review of the known issues and of the promises.

**How it showed.** In a quiet network, a file of withdrawals was acknowledged and then postponed as
`mix_singles_out_site` for ever. One of over 2,000 rows was deferred. Withdrawals inside a deferred batch, sent again in
a file of their own, were `unchanged` and waited for that batch.

**Cause.** A record left the layout only through the linkers' clusters. Linkers recognize the records that they are told to remove,
so withdrawals counted under the rule for mixes.

**Fix.** The ledger lists the withdrawals that linkers have not received. The layout editor takes those records out of
the linkers' clusters, and rewrites the other persons who had one. Withdrawals no longer count as required rows of a mix; they
fill it up to the rule's limit, so the rule's bound is unchanged. A batch of withdrawals alone is never deferred, and stores
a deferred batch's withdrawals again; its entry names that batch, so that its segment can be recreated. A large withdrawal
would push its site's encodings into a few of the epoch's mixes, so such an epoch is one uniform shuffle.

**Tests.** `EpochScheduleTest.loneWithdrawalsArePublishedOnScheduleAndReachTheLinkersOnlyWithAMix` and
`backfillAndLateFirstLoadArePublishedOnlyWholeAndDelayNothing`; `IncrementalLinkageTest.undisclosedWithdrawalsLeaveTheLayoutAtOnce`,
`linkersReceiveNothingOfAnUndisclosedWithdrawal` and `uniformShuffleSpreadsTheEncodingsAfterALargeWithdrawal`;
`MixPolicyTest.disclosesWithdrawalsOnlyUpToTheLimit`; `BatchSelectionTest.backlogDoesNotPostponeWithdrawalsAlone`.

**Cost.** Until the linkers receive a withdrawal, records that only the withdrawn one had linked stay one person.
`linkage/state` has format 4.

## Still open: a lone site's additions

No bound exists for them, or for a withdrawal that is acknowledged while they wait. Suppose that only site A has sent
encodings since the last epoch, and that they are acknowledged.

1. The next epoch must contain them, so no epoch of withdrawals alone can overtake them.
2. An epoch that contains them unlinked counts each known patient twice. So the linkers must receive them first.
3. Every new encoding that the linkers then receive is A's. Cover would have to come from other sites. Their old records
   are recognized, by their tokens or, in a relink, by their traits ([measured](../../../docs/design/threat-model.md#late-first-loads)).
   Invented records join no stored person, while most real ones do.

Not acknowledging a batch until its mix is certain would avoid step 1, but the first batch after each epoch is always alone,
so every acknowledgement would wait for days. `MixPolicyTest.publishesALoneSitesBatchWithinAYear` is expected to fail.

The same argument covers two related cases, which stay as they are:

- **A backfill in small files** is acknowledged, so the next epoch must contain it, and waits for up to 28 intervals. Deferring
  small files would instead withhold the acknowledgement of ordinary ones. `MixPolicyTest.backfillInSmallFilesPostponesNoEpoch` is expected to fail.
- **A first epoch of which one site has over 99.5%** shows the linkers the site of nearly every record. That needs the site's consent,
  and the postponement names the command.

## Attempt: defer a backfill in small files

Three changes of `MixPolicy` were simulated for a year, with `BatchSelection`. A site has a tenth of a steady daily volume, and sends 200,000 more rows
at once, in 100 files. In each change, small files are acknowledged only up to 10,000 rows above the usual limit.

| deferred small files are | the site's rows a day | longest time between epochs, in days | epochs | last file published on day |
|---|---|---|---|---|
| (no change) | 10,000; 1,000 | 16; 24 | 330; 342 | 38; 24 |
| due, as other files | 10,000; 1,000 | 17; 22 | 335; 267 | 33; 103 |
| due only if a mix has no room for one | 10,000; 1,000 | 12; 20 | 315; 27 | 90; 45 files remain |
| never due | 10,000; 1,000 | 12; 20 | 354; 346 | 17 and 92 files remain |

None removes the postponement: the rows that must be acknowledged at once, to allow for daily variation, already break the rule for 12 days.
The first two can cost more epochs than they save. With the third, files wait for over a year, and a small site's backlog after an outage would too.
So none was kept.
