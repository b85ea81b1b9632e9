# Suspected diagnoses without a space counted as present

**Found by.** The independent test of the clients.

**Symptom.** `I50.9V` and `I50.9Z` matched `I50`.

**Cause.** The marker was read as part of the code.

**Fix.** An attached `A`, `V` or `Z` is rejected, and `G` is dropped. ICD-10-CM codes of the same form are listed, and
stay codes. An independent review found `D75.A` and `E88.A` missing from that list, so an `A` or `Z` directly after the
dot is now part of the code in every category.

**Test.** `FileFormatsTest`.

**Cost.** For the listed categories, such as `C81.9A`, the letter stays ambiguous and is read as ICD-10-CM. Other
national codes that end in these letters are rejected, as is an unlisted ICD-10-CM code without its dot or with a digit
after it. The list was not compared with a published code table.
