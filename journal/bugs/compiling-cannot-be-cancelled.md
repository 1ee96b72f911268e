# A statement with a huge expression could not be cancelled for 7 to 10 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestCompilingCanBeCancelled` in `internal/sql/engine`; also `TestCancelledRequestIsNotCompiledToItsEnd` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Neither a cancel request nor `statement_timeout` stopped a statement while it was compiled. All compiling shares about
one processor, so with many such statements each took that many times as long, also after its client had gone.

**Cause.** Plans and functions are shared, so the compiler knew of no client.

**Fix.** Whoever compiles a statement, a block, a function, a view, a check or a default lends it a check, which is called every few
milliseconds. Nothing of a compilation that was cut short is kept.

**Cost.** None. A client still waits for another that is compiling the same text. A few passes over one stored text run to their end, such
as that which shows it in the system catalogs.
