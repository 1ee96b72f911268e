# An interactive transaction of over 4 s never committed on a row that others kept writing

- **Kind:** promise
- **State:** mended
- **Test:** `TestVerySlowTransactionWins` in `internal/harness/sim`; also `TestTransactionOfMinutesWins` and `TestVerySlowClientsLeaveWritersMostOfTheTime`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It got 40001 at every try.

**Cause.** To let it win, the row's writers must stay out for all of its attempt. They are promised an answer within 10 s, so it was given
no reservation.

**Fix.** After two such losses its retry gets a lease as long as it needs, on the rows that it writes or locks. A commit that meets one with
over 5 s to run is refused after a second, with 53000, or 40001 if it is interactive. Such leases have a fifth of a row's time between them.
They ended at 40 s at first, so that a line was always under the minute for which five tries are promised. But then a longer transaction
never won. One that only reads the busy rows [still cannot](transaction-without-a-lease-never-commits.md).
Since [locks last](../lasting-locks.md), that lease is an explicit lock, and writers wait for it as for any other.

**Cost.** A client that may write a row, also through a function, can have its other writers refused for 5.5 minutes in every 27.
An interactive one of those can need more than five tries, since its line is then over a minute long. Other very slow clients wait out that rest. `NOWAIT` and
`SKIP LOCKED` take such a row for locked. Copies of reservations have a new field.
