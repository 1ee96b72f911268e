# A row that nobody wanted kept its writers waiting for 2.5 s

- **Kind:** promise
- **State:** mended
- **Test:** `TestSlowClientThatLocksAnotherRowIsNotTakenForTheRetry` in `internal/harness/sim`; also `TestRetryThatBeginsElsewhereWins`
- **Found by:** a run of `tidewater check`

**How it showed.** In `tidewater check --seed 202 --placement spread`. One connection ran three slow transactions, each of which locked
another row. The first two got 40001. During the third, even `NOWAIT` waited for the row of the second.

**Cause.** After two losses any transaction was taken for the retry, and given the last one's rows for as long as that had taken.

**Fix.** One that begins otherwise is taken for the retry only if both losses had some of the same rows. A first fix gave no slow lease to any
that first locks other rows. A slow client that locks another job in each try, and then writes one busy row, could then never win.

**Cost.** A transaction that follows two losses on the same rows is still taken for their retry, and may keep those rows for up to 4 s in vain.
