# Numbers that had been reserved with `setval` were given again after a rollback

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRollbackUndoesNoSetval` in `internal/sql/session`
- **Found by:** an outside review of 099e3b7

**How it showed.** A transaction reserved 100 voucher numbers with `setval('s', nextval('s') + 99)`, and rolled back. The next `nextval` gave 2, where PostgreSQL gives 101.

**Cause.** `setval` was a write of its transaction, since only the conflict check could void the blocks of other nodes.

**Fix.** It moves the counter, which no rollback undoes, and counts up a generation by which nodes tell that their blocks are void.

**Cost.** A round trip for each `setval` of an interactive transaction.
