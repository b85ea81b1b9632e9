# Corrections whose ids had lost their zeros became second records

**Found by.** A review of the documented limits.

**Symptom.** 200 corrected rows with `7` for `000007` were added.

**Cause.** Only an identical row was rejected.

**Fix.** Any unknown id beside a live one with other zeros is rejected, unless the file has both.

**Test.** `RecordChangesTest`, which had accepted the second record.

**Cost.** A site with both `7` and `007` sends the first of them again with the second.
