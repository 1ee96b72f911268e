# A client's syntax errors filled the disk of a node's log

- **Kind:** security
- **State:** mended
- **Test:** `TestSyntaxErrorInALiteralsPlaceIsNoBug` in `internal/sql/session`; also `TestOneMessageCannotFillTheLog`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Each `SELECT extract(1 FROM now())` logged a stack of 3 KB, at megabytes a second.

**Cause.** Its template parses and its text does not, and the plan that was then missing was used. Nothing bounded how often a message is
logged, so any other panic, or a wrong password, would have done as well.

**Fix.** The error is returned. Each kind of message may take 128 KiB of the log, and then 128 bytes a second.

**Cost.** In a flood, lines are left out. The next one that is written says how many.
