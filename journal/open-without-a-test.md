# Open bugs that have no test

Each says what was tried. It moves to [the bugs](bugs/README.md) once a quick, deterministic test shows it.

## Disks that are all full

**What happens.** A cluster whose disks are all already full to the last byte cannot commit even `DROP TABLE`, until an operator frees room.
It was seen when [large commits filled every disk](bugs/large-commits-fill-every-disk.md). That fix keeps them from filling the disks, and gives no way back from there.

**Cause.** A `DROP` is a commit, which the logs must write before anything is freed.

**What was tried.** No test was written. The simulator was read for one, but its disks count no bytes: a full one is a switch that stops writes.
A script there would fail whatever the product did, even if it kept room aside for this. A true test needs whole nodes on small file systems.
