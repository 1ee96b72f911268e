# A node whose disk kept failing its flushes hung, and reported a dead cluster as healthy

- **Kind:** hang
- **State:** mended
- **Test:** `TestFlushThatKeepsFailingIsReported` in `internal/storage/store`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The node dropped its clients, logged nothing, and went on answering for status and metrics from its last view.

**Cause.** Pebble tries a failed flush for ever, and the process waited for that before it would start over. Errors of other kinds than
three were only logged, so that the store silently stopped flushing.

**Fix.** A flush gives up after ten failures, and every error of Pebble's background work either ends the process or counts as damage.
The node logs the cause and withdraws its pages at once. If its files have not closed in 10 s it exits (`TestClosingThatHangsIsGivenUp`).

**Cost.** None.
