# Calls that wrote many narrow rows stalled all commits

- **Kind:** hang
- **State:** mended
- **Test:** `TestCallsWriteOnlySoManyNarrowRows` in `internal/harness/sim`
- **Found by:** a tester, on 0.3.0

**How it showed.** A prepared `UPDATE … WHERE id = ANY($2)` on rows of 3.2 KB got one id at first, and then often thirty. With 750 clients and links of 110 Mbit/s, others' commits took over 5 s or failed, and the adjudicator moved.

**Cause.** A gateway paces a call by what its template wrote when it was last attempted there. The adjudicator made up for that only where a single value had over 4 KiB.

**Fix.** [It counts all that a call logs](../answers.md#the-adjudicators-window), and all that a rerun logs beyond its first attempt.

**Cost.** A call that logs over 16 KiB takes a second round trip while the window is full.
