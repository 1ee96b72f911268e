# An `UPDATE` of keys that chose its rows by a long list took quadratic time

- **Kind:** promise
- **State:** mended
- **Test:** `TestScanDoesNotPassOverWritesOfLaterCommands` in `internal/txn`
- **Found by:** a review of the change before its release

**How it showed.** After any other write of its transaction, `UPDATE … SET s = s + 1 WHERE tenant = 1 AND k = ANY (…)` took 1.2 s for 8,000 values, on a key of
`(tenant, k, s)`. 099e3b7 took 0.15 s.

**Cause.** Each value begins a scan, and each scan passed over all the buffered writes of its bucket. Until [command numbers](../command-numbers.md) such a statement
found all its rows before it wrote one.

**Fix.** The buffer lists a bucket's rows in the order of their first writes, and a scan stops at its own command. The statement takes 0.09 s. This also serves a
`DELETE`, an `UPDATE` of other columns, and a cursor.

**Cost.** Four bytes for each written row of a transaction that scans. A scan still passes over what earlier statements have written in its buckets.
