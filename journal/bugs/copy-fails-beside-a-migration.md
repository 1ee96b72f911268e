# A `COPY FROM` gets 0A000 if its columns change while its data arrives

- **Kind:** promise
- **State:** open
- **Test:** `TestCopyOutlastsAColumnThatIsAddedOrWidened` in `internal/sql/session`
- **Found by:** a tester of clients

**How it showed.** A lone `COPY` in a simple query got "cached plan must not change result type", which no client retries, because a column was added or
widened meanwhile. Nothing is stored, and nothing is lost. Send it again, with a list of columns if one was added.

**Cause.** It is described in one snapshot, so that the client can be asked for its data, and run in a later one, where it must have the same shape.
PostgreSQL makes the migration wait for the `COPY`.

**Fix.** Three were tried, and all were undone, since they [stored wrong values](copy-follows-renamed-columns.md) where this bug only gives a needless error.
The first ran the `COPY` with the names that it had announced. The second did so only if columns had just been added after those, and the third only if they had been widened. But the catalog does
not tell whether the migration also changed the rows, as with `ADD cents int; UPDATE t SET cents = amount * 100`. The error cannot be 40001, which
a one-message transaction must not get. What is left is to make a migration wait for a client's data, which lets a silent client stop it.
That has been read through, but not built. The locks of `pg_restore`'s loaders hold up only their own user's migrations. Taking and releasing one would also
add two commits to every `COPY`, each of which writes a barrier that all gateways cache.

**Cost.** None.
