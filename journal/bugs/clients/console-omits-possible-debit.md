# The console did not report a possible debit after `overloaded`

**Found by** comparing the console with the other three clients.

**Cause.** Control does not record `overloaded`, so an earlier copy of the request that got no answer can still be admitted and debited. The console showed only the refusal.

**Fix.** After an unanswered copy, it adds the other clients' sentence: the query may be debited, and repeating it is then free.

**Test.** `ConsoleTest.reportsAPossibleDebitIfAnOverloadFollowsALostRequest`. **Cost.** None.
