# Withdrawals counted as a site's usual volume

**Found by** reading `Backlog`.

**How it showed.** Two sites add 1,000 records an interval, and one withdraws 200,000. The network's usual volume rose about 4.6 times, so
larger batches were acknowledged and postponed the epoch, and that site's usual share rose at the other's expense.

**Cause.** The usual volumes were updated from an epoch's rows, while the rule for mixes counts its added and corrected records.

**Fix.** The plan records those counts, and only they update the volumes. A relink has none, so a restore's or a replacement's rows do not count either.

**Test.** `BacklogTest.withdrawalsDoNotChangeTheUsualVolumes`.

**Cost.** None.
