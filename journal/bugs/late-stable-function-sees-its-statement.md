# A `STABLE` function with a cursor saw what its earlier calls had written

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStableFunctionThatIsBoundLateSeesNoWriteOfItsStatement` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Its cursor, or an `EXECUTE`, called a volatile function that wrote. In PostgreSQL all that a stable function reads is as
it was when its caller's statement began.

**Cause.** A statement gets a view only if it can reach a volatile function, and the calls of a function that is bound late are not known
beforehand.

**Fix.** Such a function counts as one that may write, whatever it is declared to be.

**Cost.** A statement that calls one fetches no rows ahead.
