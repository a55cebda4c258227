# Quiet vnodes pinned released blobs

**Finder:** an independent model tester of the core.

**Symptom.** With `retention: 1h` on disks that held 126 s of rows, and 97% of the rows on one key, the retained rows fell from 130 s to 9 s while the disks stayed full. A standby that lagged by 28 s was promoted, and the table ended with 113,697 of 144,320 rows.

**Cause.** `Retention` released a vnode up to a mark only if the mark had a higher *sequence*. A vnode with one released and one retained row kept the epoch of the first, and a blob is kept for the lowest released epoch of its vnodes. Each early release therefore freed nothing, and the disk budget asked for another.

**Fix.** A position is compared whole: at equal sequences the mark's epoch is released too. That epoch must not exceed the committed one, because a rewind lowers the committed position to the oldest mark with its sequence. Old entries must replay unchanged, so the rule depends on `AdvanceRetention.release_empty_epochs`.

**Cost.** One added field of a log entry.

**Tests.** `RetentionTest.releasesTheEmptyEpochsOfAQuietVnode`. The simulator's `ReleaseFollowsRetention` catches the planted fault `keep-empty-epochs` at its first seed.
