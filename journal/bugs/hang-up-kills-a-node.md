# SIGHUP ended a node, and so did a closed log

- **Kind:** promise
- **State:** mended
- **Test:** `TestNodeOutlivesItsTerminalAndItsLog` in `internal/server/node`
- **Found by:** an outside review of 099e3b7

**How it showed.** PostgreSQL's operators send SIGHUP to reload. It ended a node with no drain and no line in its log. A log pipe whose reader had gone did the same, and one that was not read stopped every core that logged.

**Cause.** SIGHUP and SIGPIPE had their default actions, and the log was written under a lock, with no limit on the wait.

**Fix.** A node logs SIGHUP and goes on. It waits 50 ms at most for its log, then queues lines, and then drops and counts them. The parser's children ignore the signals that are meant for the node.

**Cost.** None.
