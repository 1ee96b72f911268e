# A one-message transaction that was opened early got 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestOneMessageGetsNoConflictWhateverFollowsItsWrite` in `internal/sql/session`, and `TestMessageGetsTheErrorOfItsSessionAndNoConflict` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** A message wrote a busy row, and then had a binary `FETCH`, a second `Execute` of a portal, a `SHOW is_superuser` under a new role, or a `SET` to a bad value. It got 40001.

**Cause.** To answer those, the session ran the message so far, which made its transaction interactive.

**Fix.** The first three no longer run anything. A cursor that is filled at once keeps whole the values that cannot be read back, so no `FETCH` of it can fail, and each takes its rows in its turn.
A statement's text tells whether it returns rows. The `SHOW` learns of its role from a query in the same message.
Before an error of the session's own, the statements are run unseen, and again if they meet a conflict.

**Cost.** A block that writes and then has such an error may hold back only 64 MiB of results. A second `Execute` of a `CALL` that has yet to be described, and has no results, gets a tag in place of 55000.
