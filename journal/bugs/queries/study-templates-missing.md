# Four templates did not load

**Found by** the independent test of the console.

**Symptom.** Each study template gave 404, and the previous query stayed in the editor.

**Cause.** Their names lost the directory `studies/`.

**Fix.** Names and the route keep it.

**Test.** `ConsoleTest.loadsEveryTemplate`.

**Cost.** None.
