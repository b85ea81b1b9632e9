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
   are recognized, by their tokens or, in a relink, by their traits ([measured](../docs/threat-model.md#late-first-loads)).
   Invented records join no stored person, while most real ones do.

Not acknowledging a batch until its mix is certain would avoid step 1, but the first batch after each epoch is always alone,
so every acknowledgement would wait for days. `MixPolicyTest.publishesALoneSitesBatchWithinAYear` is expected to fail.

The same argument covers two related cases, which stay as they are:

- **A backfill in small files** is acknowledged, so the next epoch must contain it, and waits for up to 28 intervals. Deferring
  small files would instead withhold the acknowledgement of ordinary ones. `MixPolicyTest.backfillInSmallFilesPostponesNoEpoch` is expected to fail.
- **A first epoch of which one site has over 99.5%** shows the linkers the site of nearly every record. That needs the site's consent,
  and the postponement names the command.
