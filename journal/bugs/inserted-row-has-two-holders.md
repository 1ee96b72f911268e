# A row that two transactions had each inserted could be locked by both

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRowThatTwoInsertHasOneHolder` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** Two workers each sent `INSERT … ON CONFLICT DO NOTHING` for one key, and then `SELECT … FOR UPDATE`. Both went on at once, and the second got 40001 at its `COMMIT`.

**Cause.** A transaction asked for no lock on a row that it had inserted itself.

**Fix.** It asks, if an earlier statement has touched that key. A key that the locking statement makes up itself may differ in its next pass, and is left out.

**Cost.** A round trip for such a `FOR UPDATE`.
