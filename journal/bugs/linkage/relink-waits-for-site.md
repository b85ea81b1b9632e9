# After lost linkage state, one down site stopped all acknowledgements

**Found by** the review of the known issues.

**Cause.** Nothing was acknowledged until the relink was published, and a relink needs every site.

**Fix.** Batches are acknowledged while the relink waits for a site, and it takes them when it starts. `relink_required`
shows the state. Publication still waits, unless the site is [excluded](site-gone-blocks-relinks.md). The down site's encodings exist nowhere else, so an epoch could only drop its
records or leave new records unlinked to them, and both give wrong counts.

**Test.** `EpochScheduleTest.batchesAreAcknowledgedWhileARelinkWaitsForASite`.

**Cost.** More batches enter that relink outside the rule for mixes.

## Publishing without the site

Two designs were evaluated, and neither was built. `IncrementalLinkageTest.relinkNeedsNoUnreachableSite` is expected to fail.

**Relink the other sites, and keep the down site's links from the layout.** A new record then cannot find a person whom only
the down site knows. This was counted on the generator's truth, which is the design's best case: `generate --people 200000 --seed 7`, and
`--day 1 --rows 20000`.

| down site | its share of the records | returning persons in the other sites' batch | of those, counted twice |
|---|---|---|---|
| the largest | 15.9% | 11,930 | 546 (4.6%) |
| the smallest | 1.8% | 13,981 | 73 (0.5%) |

These are the patients who move between sites, whom a readmission study looks for, and results at that epoch would be stored for ever.
Leaving the site's rows out instead gives an epoch that lacks acknowledged batches, and shows the linkers which records were
that site's. So that is the network's decision, and no timeout makes it.

**Keep every mix on the shufflers, and replay it.** That is two more copies of the linkers' data, 25 GB at 42M records. It does not help
when the lost files are the shufflers', and once those copies are lost too, only the site has the encodings.
