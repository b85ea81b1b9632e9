# A large component ended all linkers

**Found by** loading one patient's 96,000 records into real processes with 1 GB of heap each.

**Symptom.** All three linkers ran out of memory, and no epoch followed.

**Cause.** Each chunk has a record of the component, so every worker searched and clustered it at once, at about 4 KB a record.

**Fix.** A search that exceeds its worker's share of the heap waits until it is the only such one. Oversized blocks are read in parts.
The load then passed, in four minutes on a loaded machine: every chunk of every statistics job searched the component again, and the cache dropped its blocks because it counted identical
entries as distinct. A statistics job now skips the other seeds of a component that it has seen, and the cache counts bytes.

**Test.** `SearchMemoryTest` covers the exclusion. The load itself was repeated with the command-line tool, and is in no test.

**Cost.** Large components are clustered one after another, and the shuffler learns which records form one of 4,096 or more. One must still fit a
linker's heap: the recommended 6 GB hold about 1M records. Clustering one on several linkers would need another algorithm, since each merge depends on the earlier ones.
