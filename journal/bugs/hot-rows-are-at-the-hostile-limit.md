# `tidewater check --hostile` fails on the p99 of hot rows, which is near its limit with no attack

- **Kind:** promise
- **State:** open
- **Test:** `TestLimitsHoldAgainstAHostileClient` in `internal/check`

**How it showed.** With two nodes a site (seed 1191798254) the p99 of one-message transactions on hot rows is 0.24 to 0.34 s before any
attack has begun. The limit is 0.3 s, and each of 35 attacks is judged alone, so about half of them fail: 20 in the last run, with up to
0.41 s. Under fourteen attacks that leave the commit path alone, 87 of 11,899 such requests took longer than the limit, which is 0.7%.
Attacks that take the processors add to it, such as `long-calls` with 0.45 s on ten cores for six nodes.

**Cause.** The check's own honest clients. From west a commit takes 0.115 s, so three round trips pass the limit. A request takes one or two
more if it meets the reservation of an interactive retry, which the contract promises, and one more for each step of a schema change of its
table, since its gateway must plan it anew. The check makes both all the time.

**Fix.** None. The judge once [excused waits behind honest rivals](harm-hides-behind-a-stalled-rival.md), and harm could hide there, so it
stays as it is. To end reservations sooner would break the promise of a turn. Left to try: have the adjudicator run a transaction again
under a schema that has changed. Over half of the slow requests met such a change. That would have to be right for every kind of change,
and what it risks is a wrong answer.

**Cost.** None.
