# A lock's timeout reached a simulated client as an internal error

- **Kind:** promise
- **State:** mended
- **Test:** `TestLockTimeoutThatIsNotCaughtKeepsItsCode` in `internal/txn`
- **Found by:** a review of the change before its release

**How it showed.** In seed 812445 at 573c85a8, a transaction that had waited 10 s for a row got XX000, with the text of 55P03.

**Cause.** The timeout that a statement may catch did not unwrap to its cause. SQL's executor takes the cause out itself, and the simulator's programs do not.

**Fix.** It unwraps.

**Cost.** None.
