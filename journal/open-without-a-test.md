# Open bugs that have no test

Each says what was tried. It moves to [the bugs](bugs/README.md) once a quick, deterministic test shows it.

## Disks that are all full

**What happens.** A cluster whose disks are all already full to the last byte cannot commit even `DROP TABLE`, until an operator frees room.
It was seen when [large commits filled every disk](bugs/large-commits-fill-every-disk.md). That fix keeps them from filling the disks, and gives no way back from there.

**Cause.** A `DROP` is a commit, which the logs must write before anything is freed.

**What was tried.** No test was written. The simulator was read for one, but its disks count no bytes: a full one is a switch that stops writes.
A script there would fail whatever the product did, even if it kept room aside for this. A true test needs whole nodes on small file systems.

## Found by reviews of the fixes

Each was shown on real processes. No fix or test has been tried. All are regressions since 0.1.0.

| how it shows | cause, by reading |
| --- | --- |
| One subscriber stops within a row of 90 MB, and another gets 53000 | `encoder.change` holds its memory across the send |
| Of ten `DELETE`s of wide rows at once on a short disk, half get 53000 | `reserveDisk` refuses where it should wait. The manual's promise was narrowed to one at a time, and is to be restored |
