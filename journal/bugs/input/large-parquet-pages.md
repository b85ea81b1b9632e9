# A valid Parquet file of 5M rows was called malformed

**Found by** a field case, written with fastparquet.

**Cause.** That writer puts each column into one page, and DuckDB holds one whole page of each column. Its limit was 1 GB, and every failure was reported as a malformed file.

**Fix.** The limit is an eighth of the machine's memory, and exceeding it has its own message, with the remedy.

**Test.** `ParquetSourceTest`.

**Cost.** Such a file takes memory in proportion to its size, outside the heap.
