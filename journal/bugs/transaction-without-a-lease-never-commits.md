# A transaction of over 4 s never commits if it only reads a busy row, and writes elsewhere

- **Kind:** promise
- **State:** open
- **Test:** `TestTransactionThatGetsNoLeaseWins` in `internal/harness/sim`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It got 40001 at every try, as did one that read over 10,000 rows. Nothing is lost or wrong. If it reads that row `FOR UPDATE`, or at `REPEATABLE READ`, it
commits.

**Cause.** It gets [no lock](very-slow-transaction-never-commits.md) on what it only reads. Transactions of over 40 s got none at all,
and now do.

**Fix.** None was thought possible. The contract aborts such a transaction for any commit to what it read, so the row's writers must stay
out for a whole attempt. They must be answered within 10 s, so they would have to be refused. That was tried: a scan of 60 s then won at its
third try, and every write to the table was refused for that minute. A role that may only read could so stop all commits, which no client
may.

So what counts is time, and not rows. A large reader [has its reads reserved](../widening.md) from its third try on if it takes under a second, or 0.4 s in one message (`TestLargeReaderThatIsQuickWins`).
Any other gets 54000, which no client retries, at its fifth loss in a row with the same first statement, if one of those cannot have been over a row that it wrote.

**Second reading.** It falls in part. The transaction could be ordered at its snapshot, before the busy row's writers, if nobody has used what it writes since.
To try: a retry announces the rows that it will write, every site notes any read of them, and it commits with its reads unchecked if there was none. Not built: the order of
commit timestamps would no longer be the serial one. It stands if others keep reading both rows, since a read neither waits nor aborts.

**Cost.** A connection cannot tell a retry from another slow transaction that begins alike, so five plain conflicts of those in a row end in 54000 too.
