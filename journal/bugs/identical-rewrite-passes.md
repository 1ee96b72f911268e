# A row that its statement's function had rewritten with the same values was updated without 27000

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/callbacks.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** So was one that had been deleted and inserted again.

**Cause.** Only the values were compared.

**Fix.** The statement's view also tells whether the row has been written. It forgets the writes that an exception handler has
rolled back.

**Cost.** Such statements now fail, as in PostgreSQL. A view keeps a list of its keys.
