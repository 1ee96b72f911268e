# A slow client that wanted one row kept all of a table's writers waiting for seconds

- **Kind:** promise
- **State:** mended
- **Test:** `TestSlowTransactionsOnOtherRowsAreNoRetries` and `TestLargeReaderThatMissesItsLocksStopsNoWriter` in `internal/harness/sim`
- **Found by:** a review of the change before its release, with a script on real processes

**How it showed.** A client took 2.5 s over each of several busy cards, and lost three in a row. Fares on all other cards then waited for 2.7 s, where 0.1.0 kept none waiting.
They waited for 2.2 s beside a `FOR UPDATE` that sorted 100,000 cards to lock one.

**Cause.** [Widening](../widening.md) took any transactions that begin with the same text for tries of one. And a statement that missed its rows reserved its scans, however large and slow.

**Fix.** A slow try widens only if it begins with the last one's row, or with a scan that meets the last one's. Only such tries count towards 54000. A pass of over a second and 10,000 rows reserves nothing.

**Cost.** Such a statement can get 55P03 while nearer sites keep taking its rows, and so can the writers of rows that its earlier passes have locked, both as in 0.1.0. Slow transactions that all read one fixed row first are still taken for one.
