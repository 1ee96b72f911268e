# A one-message transaction with `DISCARD SEQUENCES` after a write could get 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestDiscardSequencesGetsNoConflict` and `TestDiscardSequencesKeepsItsPlace` in `internal/sql/session`
- **Found by:** a tester of clients

**How it showed.** `UPDATE … RETURNING n; DISCARD SEQUENCES` got 40001 beside another writer of the row. Nothing wrong was stored.

**Cause.** The command ran the statements before it at once, so that it could forget what they had drawn. That made the transaction interactive.

**Fix.** It is an op of the program, and so has its place in every attempt and in a replay. What earlier transactions drew is forgotten when this one ends.

**Cost.** Such a program is run again only at its gateway.
