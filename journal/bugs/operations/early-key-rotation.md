# A key rotation before the first epoch made acknowledged batches need their site

**Found by** the independent tests of the write path and of the cluster under load: the first epoch was postponed as
`ciphertexts_unavailable`.

**Cause.** Until the first mix the shufflers used the newest key, and the stored ciphertexts belong to one key version.

**Fix.** An acknowledgement records its key version, and the first epoch uses it, unless the encoder has changed. The
usual relink then rotates the key. Acknowledgements of release 0.2.0 have no version, and still need their site after
such a rotation.

**Test.** The set-up of `EpochScheduleTest` rotates the key while a site with an acknowledged load is down.

**Cost.** One relink after the first epoch.
