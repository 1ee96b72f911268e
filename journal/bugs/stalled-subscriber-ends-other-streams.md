# A subscriber that stalled within a large row ended the streams of others, and kept its slot

- **Kind:** promise
- **State:** mended
- **Test:** `TestReaderThatStallsKeepsNothingFromOthers` in `test/e2e`
- **Found by:** a review of the fix that gave such rows a budget, on real processes

**How it showed.** One reader stopped reading within a row of 90 MB. Every other stream of its role and node got 53000 at that row, for two minutes. The reader also kept its slot for that long, whatever its `wal_sender_timeout`.

**Cause.** A stream kept the row's memory, and renewed its slot, while it waited for its socket.

**Fix.** While a stream has such memory its messages are held back, compressed. They are written in parts once it has returned the memory. A write that waits for `wal_sender_timeout` frees the slot.

**Cost.** Rows of over 1 MiB are compressed and expanded once. A stalled stream keeps the compressed row, which is about as large as the stored one.
