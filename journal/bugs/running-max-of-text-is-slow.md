# A running `max` of text took forty times as long

- **Kind:** promise
- **State:** mended
- **Test:** `TestPointAllocatesNothing` in `internal/sql/interrupt`
- **Found by:** a review of earlier fixes, on real processes

**How it showed.** Over 100,000 rows it took 5 s. Sums of very long numbers took seven times as long as in 0.1.0.

**Cause.** [The fix that lets a call be cancelled](calls-ignore-timeout-and-terminate.md) found its statement by the goroutine's number, which it read from a trace of the whole stack. That took 50 µs for each row.

**Fix.** A scope is found by the goroutine's labels for the profiler, which takes a load and a lookup, whatever the depth of the stack.
To spare small results would have mended only the first case. An explicit argument would be plainer, but comparing, hashing, encoding and casting would each need it, in
every caller, and a caller that passed none would run on unnoticed.

**Cost.** Two `go:linkname` lines, for functions that the runtime promises to keep. If it ever drops them, the build fails.
