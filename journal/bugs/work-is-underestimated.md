# Some built-in functions take far longer than they are charged

- **Kind:** promise
- **State:** open
- **Test:** `TestWorkEstimates` in `internal/sql/builtin`

**How it showed.** On awkward values `timezone` takes 100 to 200 times its estimate, and `date_trunc`, `mod`, `round` and `trunc` 20 to 50 times.
A client that calls them gets more than its share of a node. At the adjudicator the watchdog stops it.

**Cause.** Each estimate is written by hand. Those of operators, aggregates and sets have never been measured.

**Fix.** [The worst were mended](one-call-holds-every-slot.md), and such a call no longer keeps its slot. Left to do: these estimates, and to have the test try the rest.

**Cost.** None.
