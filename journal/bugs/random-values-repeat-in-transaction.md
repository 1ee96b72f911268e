# `gen_random_uuid()` gave the same value again and again

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestRandomValuesDoNotRepeatAfterATranscriptIsDropped` in `internal/sql/session`
- **Found by:** the outside review of 0f3ed47

**How it showed.** In a transaction that began with `COPY`, or that took a lock with `tidewater.replay` on, every later statement drew the same numbers. Sequences that it created shared a counter.

**Cause.** The seed of the transaction's transcript outlived the transcript, which alone varies it from statement to statement.

**Fix.** An open transaction uses its seed only while it has a transcript.

**Cost.** None.

**Repair.** Look for duplicates in columns with random defaults that have no unique key. Sequences that share a counter give no value twice, and can stay.
