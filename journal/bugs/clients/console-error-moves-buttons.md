# An error moved the console's buttons during a click

**Found by** `ConsoleTest`, which failed now and then.

**Symptom.** A click missed its button when an error arrived. The test had been changed to wait for the error.

**Cause.** The alert was inserted above all controls, and scrolled the page.

**Fix.** It follows all controls, and sticks to the bottom of the window. The test no longer waits before its click.

**Test.** `ConsoleTest.keepsButtonsInPositionWhenAnErrorArrives`.

**Cost.** None.
