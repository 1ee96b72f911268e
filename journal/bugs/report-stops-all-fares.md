# A report that scanned a busy table and wrote one row stopped all its writers for seconds

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeReaderThatIsSlowStopsNoWriter` in `internal/harness/sim`
- **Found by:** an outside review of 099e3b7

**How it showed.** `INSERT INTO settle SELECT sum(balance) FROM cards` stalled every fare for 1.5 to 3.4 s.

**Cause.** Its retry had all that it had read reserved, for as long as its scan took.

**Fix.** A transaction that reads over 10,000 rows has none reserved that it only reads, [unless it is quick](../widening.md), and is refused if it cannot win so.
The validation of a constraint and `CREATE TABLE AS`, which must not be refused, [need no such reservation](../surveys.md).

**Cost.** Such a report must run at `REPEATABLE READ`, as its hint says.
