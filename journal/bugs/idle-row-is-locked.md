# FOR UPDATE waited for seconds for a row that nobody held or wanted

- **Kind:** promise
- **State:** mended
- **Test:** `TestForUpdateDoesNotRestForWritersWhoHaveGone` in `internal/harness/sim`, `TestRestEndsWhenTheWritersHaveGone` in `internal/adjudicator/reservation`
- **Found by:** the outside review of 0f3ed47

**How it showed.** After a lock that 40 writers had waited for, the next took 3 to 5 s, although all of them had ended. Twenty simulator seeds in a million failed on it.

**Cause.** A debt had to be paid whether or not its writers were still there.

**Fix.** A resting request looks every half second. If nothing that it rests for has been written, and no commit is waiting to, the rest ends, and the debt on a row that it locks is forgiven.

**Cost.** Writers that come less often than twice a second lose the protection of debts. Each still waits for only one reservation.
