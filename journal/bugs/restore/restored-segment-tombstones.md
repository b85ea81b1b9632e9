# A withdrawal masked live records of another site

**Found by** the independent test of the paths that start at larger sizes.

**Symptom.** Site a had 240,000 persons. Site b added a record to 49,600 of them in two batches, and then withdrew all
of its records. The next epoch counted 190,400 persons. After the lease holder's next restart a relink made that permanent.

**Cause.** Three things met.

1. Segments are named by their content. The epoch that undid both batches wrote a segment with the digest of one that it
   had just replaced. Tombstones were dropped only for digests that had left the layout, so the old ones masked the new segment.
2. The check before publication counted the masks in memory, which were right, and not the stored ones.
3. A relink pulled all rows from the sites, and then kept only those that the layout showed as live.

**Fix.**

| part | mechanism |
|---|---|
| tombstones | They are derived from the editor's masks in each epoch. A stored file stays only if all of its entries still apply. Two segments with one digest become one |
| check | Each batch records a `LiveRowDigest` of its site's live rows, computed from the stored segments. Before each publication the lease holder reads the layout's files with the aggregators' reader, and compares each site's digest. A difference starts a relink |
| relink | It no longer asks the layout. Each record's last row decides, and every person without a cluster is masked |

The first proposal, to drop a segment's tombstones when it leaves the list, misses a segment that returns while its
namesake is still the source of a background merge.

A batch of release 0.2.0 has no digest. The site's next batch covers its whole log, so a wrong stored layout is
found then at the latest. A key rotation repairs it at once. A site is not compared in an epoch that lacks one of its earlier batches.

**Tests.** `RestoredSegmentTest` (1,904 of 2,400 persons before), `LiveRowsTest`, and
`EpochFailoverTest.layoutWithAWrongRowIsReplacedBeforeItIsPublished`.

**Cost.** An upload reads its segment and the ids of the rows that it replaces once more. An epoch scans the segments
whose masks changed, and reads each site's last batch from control. A relink writes replaced and withdrawn rows to `scratch/` too.
