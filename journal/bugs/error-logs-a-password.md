# An error's message put a password in the node's log

- **Kind:** security
- **State:** mended
- **Test:** `TestLoggedErrorHasNoPassword` in `internal/sql/sqltest`
- **Found by:** an outside review of 8a43593f

**How it showed.** With `log_min_messages = warning`, a mistyped `ALTER ROLE … PASSWORD` was logged with its password in the message.

**Cause.** Only statements were searched for passwords, and only from the word on. Messages were logged as they were.

**Fix.** Once a transaction has sent a statement that mentions a password, even one that does not parse, its messages are logged by their codes alone. All strings of such a statement are hidden, and more words count.

**Cost.** The log says less about those transactions.
