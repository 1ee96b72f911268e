# A one-message transaction that fetched an enum got 40001

- **Kind:** promise
- **State:** mended
- **Test:** `TestFetchOfAnEnumKeepsItsMessageWhole` in `internal/harness/sim`
- **Found by:** a test of real processes through their clients

**How it showed.** One message updated a busy row, and fetched from a cursor `WITH HOLD` that had an enum column. It got 40001.

**Cause.** To learn the present labels, the `FETCH` ran the message so far, which made its transaction interactive.

**Fix.** The rows are now taken when the reply is sent. The other commands that must run a message early keep a transcript, as `COPY` does: a binary `FETCH`, a second `Execute` of a portal, and `SHOW is_superuser`.

**Cost.** Those others [could still get 40001](one-message-is-opened-early.md), if a result that was already made came out differently in the replay.
