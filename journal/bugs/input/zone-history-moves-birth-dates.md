# A birth date before 1970 can move by a day

**Found by** a lead of the independent test of the clients: in a dry run, 104 of 3,000 birth dates differed from their CSV form under `Europe/Oslo`, and 324 under `Europe/Amsterdam`.

**Cause.** The exporter converts local midnight to UTC with the zone's full history. The JDK's data merges zones that have agreed since 1970, and so converts it back with another city's offset.

**Status.** Open; no fix was coded. Rounding to the nearest midnight would move real times of birth in the late evening, and the JDK has no other zone data. Exporting the column as dates avoids it.

**Test.** `FormatSettingsTest.birthDateAtLocalMidnightBefore1970KeepsItsDay`, expected to fail.
