# The writes of a cancelled large commit stayed in memory, and went on crossing the links

- **Kind:** promise
- **State:** mended
- **Test:** `TestCancelledCommitSendsNoMoreAndLeavesNothing` in `internal/harness/sim`
- **Found by:** a developer who read the code

**How it showed.** Read from the code, and then in the simulator. Over a narrow link, a client with a short `statement_timeout` could leave
32 MiB behind with each statement, for up to 45 s.

**Cause.** The session gave back its shares of memory and of large commits, and the gateway went on with its
[preload](large-commit-pauses-narrow-links.md).

**Fix.** A cancelled preload is dropped.

**Cost.** None.
