# A resumed call's rows were described with another session's column types

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestResumedCallIsDescribedByItsOwnShape` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** A loop made the call of an unnamed statement, and gave its answer back to the session, as it does for a notice or a slow call.
If another session had sent the same text in another schema, the client was told that its `bigint` was a `double precision`.
If the statement had left the node's cache, the connection ended in a panic.

**Cause.** An answer leaves out a shape that is as the template expected. The session filled that in from the statement's latest shape, which all sessions share.

**Fix.** A shortcut keeps the shapes of its template, and a request that resumes a call takes those.
