# A late charge beside a running query stopped control

**Found by** the independent test of the [fix for late grants](late-grant-reopens-budget.md).

**Symptom.** A skipped node reported a grant while a query of that project had a reservation. The project's next query then failed on every member of control, also after a restart.

**Cause.** The charge filled the budget and ignored the reservation, so the remainder was negative.

**Fix.** Every charge of a restore first refunds the project's reservations.

**Test.** `RestoreStateTest.lateGrantBesideAReservationKeepsTheBudgetWithinItsTotal`.

**Cost.** Those queries are refused without a debit.
