# A role hid its statements from `log_statement` behind a flood

- **Kind:** security
- **State:** mended
- **Test:** `TestStatementRunsOnlyOnceItIsLogged` in `internal/sql/sqltest`, and `TestLineThatWaitsIsNeverDropped` in `internal/server/node`
- **Found by:** a review

**How it showed.** After 32 MiB of its own statements, a role's further ones ran, and were only counted.

**Cause.** [The bound on a role's lines](statement-log-has-no-bound.md) dropped what passed it. So did the queue for a log whose reader is slow.

**Fix.** A statement that `log_statement` covers waits until its line fits, and gets 53000 after 8 s without having run. To log short statements beyond the bound would have let a role fill the disk again.

**Cost.** Past its first 32 MiB, such a role runs only as fast as 256 KiB of lines a second at each node: about 1,300 short statements. It also waits while nobody reads the log. Durations and reports are still left out and counted, since they follow their statement.
