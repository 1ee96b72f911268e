# After a power loss, a few wrong clocks that started first put the whole cluster's time off

- **Kind:** promise
- **State:** mended
- **Test:** `TestWrongClocksThatStartFirstDoNotSetTheTime` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. Three of nine clocks were an hour fast, and those nodes and one more started 15 s before the rest.
Timestamps and `now()` were then an hour ahead, and [stayed so](timestamps-stay-ahead.md).

**Cause.** After 10 s the first nodes went by the clocks that they had, although those could all be among the third that may be wrong. Each
later node took the time from them.

**Fix.** Such a time is a guess. Nobody takes it over, and it is set anew as more clocks are heard, until over a third of all agree or the
node is given a role.

**Cost.** Protocol: a flag in a node's status. A node that starts beside nodes that only guess waits for more clocks itself, for up to 10 s.
