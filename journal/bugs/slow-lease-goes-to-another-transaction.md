# A row that nobody wanted kept its writers waiting for 2.5 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestSlowClientThatLocksAnotherRowIsNotTakenForTheRetry` in `internal/sim`

**How it showed.** In `tidewater check --seed 202 --placement spread`. One connection ran three slow transactions, each of which locked
another row. The first two got 40001. During the third, even `NOWAIT` waited for the row of the second.

**Cause.** After two losses any transaction was taken for the retry, and given the last one's rows for as long as that had taken.

**Fix.** One whose first statement locks only other rows gets no slow client's lease.

**Cost.** A client that takes over a second, and locks other rows first in each try, has no place in line.
