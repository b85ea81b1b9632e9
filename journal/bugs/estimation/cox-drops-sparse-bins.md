# A Cox model dropped each bin with few events

**Found by** the independent test of the statistics.

**Symptom.** With monthly bins, early harm and late benefit, the hazard ratio was 2.2 to 3.3 for 0.87: that of the first month.

**Cause.** Each bin had a Poisson parameter, which needs a minimum of events. Dropping a bin is harmless only under proportional hazards.

**Fix.** `PartialLikelihood` profiles the baseline out. The score is then linear in each interval's events, even a negative noisy count, and needs
only a risk set above its noise. Intervals after the end of follow-up are left out, and their events count towards the limit that
withholds the fit. Merging sparse bins was rejected: a long period without events would get the hazard of the burst after it.
With more intervals the shipped example diverged: its impossible pattern of two cancer stages has a relative risk near 90, which multiplied
its noise. Patterns that are empty within the noise, alone and together, are now left out.

**Test.** `TimeToEventCoverageTest.releasedIntervalsCoverInRandomDesigns`, in the designs with fine bins and a reversing effect.

**Cost.** Sparse bins now add their noise.
