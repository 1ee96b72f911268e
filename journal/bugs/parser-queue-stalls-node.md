# One role kept all others from having a query parsed

- **Kind:** security
- **State:** mended
- **Test:** `TestOneRoleCannotKeepEveryChild` in `internal/sql/parse/child`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Sixty connections sent texts that keep the parser for its whole second. Another role's small INSERT waited for over 10 s,
whatever its `statement_timeout`.

**Cause.** The parser's processes were taken first come, first served, with no share, deadline or cancellation.

**Fix.** They are a pool like the slots: roles take turns, none may have them all, and a wait ends with the statement or after 8 s. That
covers queries, `EXECUTE`, `DO`, casts to `regtype` and the bodies of functions. Stored expressions and deparsing share the node's own turn.

**Cost.** Up to two more processes of the parser. A text that waits 8 s behind its own role's gets 53000.
