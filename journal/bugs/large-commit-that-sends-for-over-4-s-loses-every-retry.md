# A large commit whose pieces take over 4 s to send can lose every retry

- **Kind:** promise
- **State:** mended
- **Test:** `TestLargeCommitThatOutlastsEveryLeaseWins` in `internal/harness/sim`
- **Found by:** a review, with a script on real processes

**How it showed.** West updated 36 MB of rows over links of 100 Mbit/s, while east updated one of them five times a second. It lost 20 tries of 20, and won at once with no rival.
With no cap on the links, 216 MB lost 12 of 12.

**Cause.** `lose` in `txn/retry.go` gives lasting locks only after two very slow tries in a row. A try with a reservation loses slowly, when that [ends after 4 s](large-commit-loses-its-turn.md).
The next has none, and loses quickly, so the one after it gets a short lease again.

**Fix.** A try that lost before it had sent all its pieces counts as no quicker than the one before it.

**Cost.** Its fourth try has its rows locked until it ends, as any very slow retry has.
