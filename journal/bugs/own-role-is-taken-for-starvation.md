# The adjudicator leaves a machine for the waits that its own role causes

- **Kind:** promise
- **State:** mended
- **Test:** `TestOnlyOthersStarveAProcess` in `internal/base/cpuwait`
- **Found by:** runs on real processes

**How it showed.** On nine machines of four cores, at peak, the adjudicator moved four times in ten minutes as "slower than its neighbours", with no fault. Once that was during the clients' logins.

**Cause.** A node was starved if it waited longer than it ran, and used under half of its processors. That took the rest for other programs' use. But those machines were 22 to 57% idle:
threads that wake in bursts wait for each other, and the more so the more work they have. So the role made each holder look starved.
Besides, an idle node read its accounts only every 5 s. When a load began, the first node to look found itself starved beside neighbours that still said that they wanted nothing.

**Fix.** A node is starved only if others take half of its processors, which no role of its own can bring about. An idle node looks as soon as its process has work (`TestIdleProcessNoticesWorkAtOnce`).
Two more of the kind showed on the same machines: a spell of half a second moved roles in a quiet cluster (`TestStarvationMovesNoRoleInAQuietCluster`), and a neighbour counted as calm
one second after its own spell (`TestRolesStayAmongHostsThatAreBusyByTurns`). [The journal](../debt.md) has the rules.
