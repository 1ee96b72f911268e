# A pool's ping took the name that was meant for a payment

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNameGoesToRealWork` in `internal/sql/session`
- **Found by:** an outside review of 099e3b7

**How it showed.** After `SET tidewater.next_name`, a pool sent `SELECT 1`, or `BEGIN` and `ROLLBACK`. `outcome` then said true of a payment that failed, or false of one that committed.

**Cause.** The name went to the next transaction, whoever had sent it.

**Fix.** It goes to the first statement that is real work, judged by its text, or to a transaction that fails. Giving it only to a transaction that writes
would be simpler, but then a declined fare would pass its name to the next fare.
