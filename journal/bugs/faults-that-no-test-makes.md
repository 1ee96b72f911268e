# The lab's power loss and the simulator left some cases out

- **Kind:** test
- **State:** mended
- **Test:** `TestPowerLossUndoesARenameWhoseFolderWasNotSynced` in `internal/harness/lab/fault`, and `TestSeeds` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The lab's power loss undid the content of files, but no creation, rename or removal whose folder was not synced. So it
could not find [a folder that was never synced](data-folder-is-not-synced.md). The simulator's seeds made no large commit.

**Cause.** The lab's ledger was of each file's bytes, and not of folders. The simulator's clients run small programs of their own.

**Fix.** The lab lists each change of a name until its folder is synced or five seconds have passed, and a power loss undoes the last of
those, or all (`lab/fault/names.go`). The simulator's disk already did. Its seeds now send commits of over 2 MiB, with a fault close behind.
It also has faults that stay (`--lasting`), an operator who abandons nodes (`--operator`), and bad blocks in several sites at once. One seed
in four [runs SQL](../simulated-sql.md).

**Cost.** A lab's node writes a small file for each change of a name.
