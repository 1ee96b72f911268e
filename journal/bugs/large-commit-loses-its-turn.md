# A client that began with FOR UPDATE, and committed some MiB within a second, got 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeCommitKeepsItsTurn` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In a lab with no fault, beside another writer of its row: mostly from 8 MiB on, and from 4 MiB once such writes were
[sent ahead](large-commit-pauses-narrow-links.md).

**Cause.** Its lease has room for a small request to reach the adjudicator, and ran out while the writes crossed the links.

**Fix.** A gateway that begins a preload has the leases that its client still has extended, to 4 s from their grant. The request ends them
as before. Writes that take longer than that, over a slow link, still lose their turn.

**Cost.** A writer can wait for up to 4 s behind a large commit that has locked its row, as behind a slow retry. A new message, in format 7.
