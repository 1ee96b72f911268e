# 53000 came after 8 s in line, and not at the door

- **Kind:** promise
- **State:** mended
- **Test:** `TestLineThatIsTooLongRefusesAtOnce` and `TestOneMessageRetryGoesBeforeALineOfClients` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** Of 120 one-message transactions on the same 600 rows, about 50 were refused after 6 to 8 s.

**Cause.** They take turns, and nothing refused one that joined a line which was already too long.

**Fix.** The adjudicator adds up the expected turns in the line, and the rest, and refuses at once if that is over 5 s. Such transactions count as 5 s older, so that
interactive ones, whose turns cannot be foreseen, are seldom ahead of them. It is an estimate, which [later rules](admitted-line-is-held-up.md) protect. A line that older clients pass [still ends in a late 53000](line-slows-and-refuses-late.md).

**Cost.** Of that burst 47 commit, where about 70 did. An interactive client may wait 5 s longer behind them. Lock requests have new fields.
