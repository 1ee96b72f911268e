# A named request was charged after its first copy had got 40P01

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDeclineOfANamedRequestStopsItsOtherCopy` in `internal/sql/sqltest`
- **Found by:** a tester of clients, on real processes

**How it showed.** By the guide that error is final, but the second copy then committed.

**Cause.** The code counted it among the errors that tell of one try alone, which leave a name unspent.

**Fix.** It spends the name, as any error that the guide calls the transaction's answer.

**Cost.** A retry after 40P01 needs a new name, as the guide says of every try.
