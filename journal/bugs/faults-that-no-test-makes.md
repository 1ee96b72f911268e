# The lab's power loss and the simulator leave some cases out

- **Kind:** test
- **State:** open
- **Test:** `TestPowerLossUndoesARenameWhoseFolderWasNotSynced` in `internal/lab/fault`

**How it showed.** The lab's power loss undoes the content of files, but no creation, rename or removal whose folder was not synced. So it could not find
[a folder that was never synced](data-folder-is-not-synced.md). The simulator's seeds make no large commit, and run no SQL.

**Cause.** The lab's ledger is of each file's bytes, and not of folders. The simulator's clients run small programs of their own.

**Fix.** The simulator now has faults that stay (`--lasting`), an operator who abandons nodes (`--operator`), and bad blocks in several sites at once.
Left to do: a ledger for each folder, and large rows in the simulator's programs.

**Cost.** None.
