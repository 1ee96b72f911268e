# If disks in two sites are spoiled, two kinds of sign that a commit is missing do not stop the seal

- **Kind:** lost data
- **State:** open
- **Test:** `TestSignOfAForgottenGenerationStopsTheSeal` in `internal/control/seal`
- **Found by:** a developer who read the code

**How it showed.** In reading. The test is of the rule alone. Where [both disks of a commit are spoiled](two-spoiled-disks-lose-a-commit.md) and keep no sign of it, no design can wait.
These signs are within reach, and the cluster goes on all the same:

- A watermark, or a store that was set aside, of another generation than the revision.
- The rows of a store that was set aside, if none of its 256 newest files has a legible checkpoint beyond the logs.

**Cause.** Such a file names only its own generation. That may be of a history that an operator has given up, or a later one that the spoiled disks have forgotten. And only checkpoints are looked for, in a bounded number of files.

**Fix.** None has been tried. A file could name the generations that it descends from, and every file of such a store could be searched for rows beyond the logs.

**Cost.** None.

**Repair.** As for [two spoiled disks](two-spoiled-disks-lose-a-commit.md).
