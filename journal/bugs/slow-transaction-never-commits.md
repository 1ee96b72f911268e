# A transaction of 2 s never committed on a busy row

- **Kind:** promise
- **State:** mended
- **Test:** `TestSlowTransactionsWinAndLeaveOthersMostOfTheTime` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Beside five writes a second it lost twelve tries of twelve, also with `FOR UPDATE`.

**Cause.** A lease had room for one second, so a slower attempt was given none.

**Fix.** Its retry gets a lease as long as its last attempt, and a margin that grows with the tries, up to 4 s. Slow retries have a line and debts of their own. So they are served
oldest first, have a fifth of a busy row's time between them, and hold up no quick client while they rest. For longer ones see [this](very-slow-transaction-never-commits.md).

**Cost.** A writer of the row can wait for 4.5 s, where it was 1.5 s. Ten writers beside four reports of 1.5 s keep 115 of their 131 commits a second, where they kept all and no report committed.
