# Differences between the counts of a study

Each measure had its own thresholds, so one result could show the events of `a` and of `a OR rare`. It also showed
the cohort's size once for each measure, each time with other noise. A standardized rate's `crude_rate` gave back
the denominator that its `count` hid.

The figures are calculated for 15 rates at epsilon 1, where one rate needs about 390 events.

| option | why not |
|---|---|
| round all counts to 10 | A difference of 5 still shows in half of the results, and no count is exact at any epsilon. |
| withhold a count within the noisy margin of another | Free, but the margin is about 430 persons, so unrelated diagnoses of a Table 1 collide all the time. |
| the same, for sets that the query's text nests | It misses two variables with overlapping code lists, and sets that only the data nests. |
| threshold each symmetric difference with its own Laplace noise | One person changes all 105 pairs: a threshold of about 24,000 for a tenth of epsilon. |
| one Laplace sample for each set's smallest difference | About 3,200. |
| **one vector of cube noise for those minima** (chosen) | About 500, which any two released, disjoint sets exceed. |

The noisy margin stays as a second proof, since it is free and the flag of a set fails for any one close pair.

A Table 1 of 2 means and 10 rates lost no value to the rule in 100 runs each on 5,000, 20,000 and 50,000 persons.
Its measures have 11% more noise. A query with one measure has the same plan and digest as before.

Differential privacy cannot tell a difference of 0 from one of 1, so sets that are equal only in the data conflict.
That hit the worked readmission study at once: the compiler did not see that `age >= 65` implies one of the age strata, and
withheld the standardized rate's events. `Implications` now proves such facts by enumerating small ranges.

[Sums of three or more counts](../bugs/disclosure/counts-combine-to-small-count.md) use the same flags.
