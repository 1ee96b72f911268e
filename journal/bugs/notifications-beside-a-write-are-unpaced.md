# One write let a transaction send notifications at any pace

- **Kind:** security
- **State:** mended
- **Test:** `TestNotificationsBesideAWriteArePacedAsRowsAre` in `internal/txn`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** By reading: [the journal](../neighbours.md) admitted it. Such commits could follow each other without a pause, and delay
everybody else.

**Cause.** Notifications beside a write are spared their own pace, since a trigger may send one for each row. They count as rows, and large
commits of rows had no pace either.

**Fix.** A role [rests after a heavy commit](hostile-client-delays-others.md), whether rows or notifications have made it so.

**Cost.** That of the rest.
