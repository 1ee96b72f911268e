# An interactive transaction of over 4 s never committed on a row that others kept writing

- **Kind:** promise
- **State:** mended
- **Test:** `TestVerySlowTransactionWins` in `internal/sim`; also `TestVerySlowClientsLeaveWritersMostOfTheTime`

**How it showed.** It got 40001 at every try.

**Cause.** To let it win, the row's writers must stay out for all of its attempt. They are promised an answer within 10 s, so it was given
no reservation.

**Fix.** After two such losses its retry gets a lease of up to 40 s, on the rows that it writes or locks. A commit that meets one with
over 5 s to run is refused after a second, with 53000, or 40001 if it is interactive. Such leases have a fifth of a row's time between them.
One that takes
longer, or only reads the busy rows, [still cannot win](transaction-without-a-lease-never-commits.md).

**Cost.** A client that may write a row, also through a function, can have its other writers refused for 40 s in every 200. `NOWAIT` and
`SKIP LOCKED` take such a row for locked. Copies of reservations have a new field.
