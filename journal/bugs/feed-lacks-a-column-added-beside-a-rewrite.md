# The feed lacked a column that was added by a statement which rewrote the table

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFeedHasAColumnThatIsAddedBesideARewrite` in `internal/sql/engine`
- **Found by:** a test of clients and connectors, on real processes

**How it showed.** After `ALTER TABLE t ALTER n TYPE numeric, ADD zone int DEFAULT 7`, `tidewater.changes` showed the rewritten rows without `zone`, and no `alter`.

**Cause.** The added column was noticed by comparing with the definition that the table's id had before the statement. The rewrite had given it a new id.

**Fix.** A statement notes with how many columns it has filled each id, and announces a table that has more at its end.

**Cost.** None. It needs format 10.
