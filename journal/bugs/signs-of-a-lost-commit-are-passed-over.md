# If disks in two sites are spoiled, two kinds of sign that a commit is missing did not stop the seal

- **Kind:** lost data
- **State:** mended
- **Test:** `TestSignOfAForgottenGenerationStopsTheSeal` in `internal/control/seal`, `TestRemnantCountsUnlessItMayHaveBeenGivenUp` in `internal/base/cluster`, and
  `TestRowsOfAStoreThatWasSetAsideTellMoreThanItsCheckpoints` in `internal/storage/store`
- **Found by:** a developer who read the code

**How it showed.** In reading. The tests are of the rules alone. Where [both disks of a commit are spoiled](two-spoiled-disks-lose-a-commit.md) and keep no sign of it, no design can wait.
These signs were within reach, and the cluster went on all the same:

- A watermark, or a store that was set aside, of another generation than the revision.
- The rows of a store that was set aside, if none of its 256 newest files has a legible checkpoint beyond the logs.

**Cause.** Such a file names only its own generation. That may be of a history that an operator has given up, or a later one that the spoiled disks have forgotten. And only checkpoints were looked for, in a bounded number of files.

**Fix.** A sign counts unless it is known to be of another cluster, or from before a cut at which an operator may have given it up. So one of a later generation counts. Every file of a store that was set aside
is asked for its checkpoint. One that could not be opened is also searched for its newest row, once, and the result is noted in its folder. Rows in the files of releases before format 9 are not searched.

**Cost.** The first start after a store could not be opened reads all of that store. A watermark that is left in an emptied folder, from a given-up history with a higher generation, stops seals until it is removed.

**Repair.** As for [two spoiled disks](two-spoiled-disks-lose-a-commit.md).
