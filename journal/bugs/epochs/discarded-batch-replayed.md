# A discarded batch was still answered as published

**Found by.** The independent test of the fixes of sites.

**Symptom.** After `--replace-lost-batch`, 100 withdrawals that were sent again with their old key got `published`, and stayed counted.

**Cause.** Only uploads without a key were compared with the replacement.

**Fix.** The key and the receipt of a discarded upload are refused, with the remedy.

**Test.** `LostSegmentTest`.

**Cost.** None.
