# A migration of 300 busy rows was refused for reading over 10,000, and no large busy table could be rewritten

- **Kind:** promise
- **State:** mended
- **Test:** `TestSmallMigrationWinsLikeAnyOtherTransaction` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** `ALTER TABLE … DROP COLUMN` and then an `UPDATE` got 54000 in one message, and 40001 for ever in a block, however small the table.
By itself, `DROP COLUMN` was refused at a million rows, after two attempts and 16.5 s.

**Cause.** A [survey](../surveys.md) counted its table as too large to reserve for a retry, whatever it had found. And no commit of over 200,000 writes had its table reserved for the last round trip.

**Fix.** A survey counts its rows. A rewrite has its table reserved at any size, as an `UPDATE` of all rows would. A slow survey that cannot keep up with the writers is refused after one attempt.

**Cost.** Writers wait for seconds while a rewrite of a million rows commits.
