# The baseline

The tag `baseline` is commit `388e8617350ab75aabc2d35be6b3ac1935cf1777`: the first one on which
the main job ran end to end with all trust boundaries and equalled the oracle on 2M persons. Nothing
in it had been profiled through real processes.

## Queries

17 sites, 52 nodes and 2M persons on one 32-core AMD EPYC machine, on which compilers and tests ran
at the same time. 317 answers were checked, and none was wrong.

```sh
./ruvale bench --people 2000000 --phase mix=readmission,sequential=10 \
    --phase mix=basic,rate=5,duration=30 --phase mix=standard,rate=5,duration=30
```

| phase | p50 | p99 | core-s a query | MB an operator |
|---|---|---|---|---|
| readmission, one at a time | 0.234 s | 0.333 s | 3.17 | 29.8 |
| basic, 5 queries/s | 0.238 s | 0.605 s | 2.07 | 12.2 |
| standard, 5 queries/s | 0.312 s | 2.098 s | 2.56 | 30.4 |

The surprise was the CPU: at a ninth of the standard size, a readmission query already cost more
than the target for the whole. The nodes also held 61 GB, because no heap ever shrank.

## Public sets

Ingested through the CLI, with `--expected-people` set to the record count.

| set | F1 | linked persons | true persons |
|---|---|---|---|
| febrl3 | 0.9910 | 2,036 | 2,000 |
| febrl4 | 0.9872 | 5,112 | 5,000 |
| rldata10000 | 0.9521 | 8,959 | 9,000 |
| historical_50k | 0.8782 | 9,622 | 5,156 |
| pseudopeople_census | 0.9984 | 18,903 | 18,920 |
