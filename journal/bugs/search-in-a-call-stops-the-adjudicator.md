# One `strpos` in a call kept the adjudicator for 125 ms, as often as it was sent

- **Kind:** promise
- **State:** mended
- **Test:** `TestSearchForALongPartEnds` in `internal/sql/builtin`, `TestRoutineWhoseLastStepOverrunsRests` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** A call looked for 80,000 bytes in 160,000. It was charged 0.9 ms, took 125, and committed.

**Cause.** Go's search for a long part goes by a rolling hash, and a part can be made that has the same hash as every place of the text. A search then takes
the product of their lengths, and was charged their sum. And a call's clock was read only before its work, so an overrun in the last step never made its routine rest.

**Fix.** `strpos`, `position`, `replace`, `split_part` and the functions that split at a text now search in linear time. The clock is also read at the end of a call
that has read it before. `encode(…, 'escape')`, which took 9 ms where it was charged 0.1, no longer formats each byte.

**Cost.** One more reading of the clock for a call of over 8 µs. After its first 64 bytes have been found, a longer part is looked for a byte at a time.
