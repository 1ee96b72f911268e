# A crowd of calls of `to_char` kept all others waiting for a second

- **Kind:** promise
- **State:** mended
- **Test:** `TestManyPatternsOfATimeAreNoCheapCall` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** 900 connections each updated a hot row, with a `to_char` of 400 patterns. The p99 of a neighbour was 1.1 s, and 1.6 s at `099e3b7`.

**Cause.** Each took 1.5 ms and was charged 0.1. Cheap work has no budget, so one turn of the adjudicator ran them all.

**Fix.** A byte of a time's format is charged eight times as much. On four full cores the neighbour's median then fell from 457 ms to 88, and its p99 to 398, which is still over the limit of 300.
A turn was then still bounded only by counted work. [It now goes by the clock too](../fair-turns.md).

**Cost.** A call with a format of over 120 bytes takes the ordinary way, and a format may have 4 MiB where it could have 32.
