# A `SECURITY DEFINER` function turned its caller's doubt into `false`

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDefinerKeepsTheDoubtsOfItsCaller` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** An office had left its gate's space. It got 42501 when it asked itself, and `false` through a function whose owner had a space.

**Cause.** All doubts of a caller in no space were dropped, so that a stranger's text would not fail the function.

**Fix.** Only those are dropped to which it is not [tied](../owners-of-names.md#ties). Its `false` binds the spaces that it has left, too.

**Cost.** None.
