# A write passed for a ping, and left its name to the next transaction

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestNameGoesToRealWork` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** `SELECT version(1)` called a user's function, which inserted a row. It committed without `tidewater.next_name`, so `outcome` said `false`, and a client would have made the write twice.
A view called `pg_type`, ahead of `pg_catalog` in the search path, did the same.

**Cause.** A ping was known by its text alone.

**Fix.** While a name waits, a statement that looks like a ping is also compiled. If it can write, it is real work.

**Cost.** One look at the site's catalog for such a ping.
