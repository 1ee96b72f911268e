# A cancel request that came after a Flush failed the next statement

- **Kind:** promise
- **State:** mended
- **Test:** `TestLateCancelSparesTheNextStatement` in `internal/server/pgwire`
- **Found by:** an outside review of 099e3b7

**How it showed.** A client fetched its result with Flush, and its cancel request came just too late. The next statement got 57014.

**Cause.** A cancellation was forgotten only when a request began, which takes a Sync.

**Fix.** It is forgotten after any wait for the client, unless a statement has yet to be answered.
