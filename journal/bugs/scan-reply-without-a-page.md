# A store's reply that lacked its page would end the node that had asked

- **Kind:** hang
- **State:** mended
- **Test:** `TestScanReplyWithNoPageIsNoAnswer` in `internal/storage/store`
- **Found by:** a review of the change before its release

**How it showed.** Only in reading: no store sends such a reply.

**Cause.** A short scan travels among gets, whose results need no page. The client took for granted that a scan's had one.

**Fix.** It counts as a refusal, and another store is asked. The same review found that a resumed call took its guessed shapes from a list without looking whether one was left. It now looks.
