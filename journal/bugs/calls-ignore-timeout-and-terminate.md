# A call went on long after its cancellation

- **Kind:** security
- **State:** mended
- **Test:** `TestCancellationEndsOneLongCall` in `internal/sql/session`
- **Found by:** the outside review of 8a43593f

**How it showed.** `pgp_sym_encrypt`, `jsonb_pretty` and `jsonb_to_record` each kept a processor for 27 s.

**Cause.** Only an estimate bounded a call, and these were too low.

**Fix.** Compression pays piece by piece. Each long number that is made, written out or compared looks for a cancellation, through `sql/interrupt`, within any large call, cast, aggregate, whole written row or result.

**Cost.** Microseconds for each large call and each number of over 2,000 digits. Work that is linear in its arguments still ends before a cancellation is heeded, as does the decoding or patching of one stored row.
