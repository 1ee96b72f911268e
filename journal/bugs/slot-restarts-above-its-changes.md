# A slot's `restart_lsn` could lie above changes that it had yet to send

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestSlotRestartsBelowTheChangesOfItsNextCommit` in `internal/sql/replication`
- **Found by:** a review

**How it showed.** It was only read in the code. A reader that has stopped within a large commit, and compares its position with `restart_lsn`, would conclude that its changes are gone.

**Cause.** The view showed the confirmed position, but [a large commit's changes](../positions.md) reach back past earlier commits.

**Fix.** `restart_lsn` lies below the confirmed position by as much as any commit can reach back.

**Cost.** A lag that is computed from `restart_lsn` is 0.54 s more.
