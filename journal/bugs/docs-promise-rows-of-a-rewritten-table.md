# The docs promised rows that a rewrite hides from subscribers

- **Kind:** promise
- **State:** mended
- **Test:** `TestRowsFromBeforeAnAttachAreSentUnlessRewritten` in `internal/harness/sim`
- **Found by:** a tester, on 0.3.0

**How it showed.** One transaction loaded a table, added its primary key and attached it to a published table. None of its rows was sent, though the docs said that those inserted before an `ATTACH` are.

**Cause.** A rewrite is never sent, and a commit cannot tell its copies from the rows that the transaction has inserted.

**Fix.** PostgreSQL sends no such rows either, so the behaviour stays. [The docs](../../docs/replication.md#how-it-differs-from-postgresql) now state the exception and the ways around it, and the test holds them to it.

**Cost.** None. A subscriber needs a copy of such a table, as it does in PostgreSQL.
