# An emptied site took over a minute to be healthy again

- **Kind:** promise
- **State:** mended
- **Test:** `TestHistoryOfManyShortLogsIsSoonBack` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** Once [healthy waited for history](removal-loses-history.md), an outside checker saw it take 85 s under `spread`, after 67
epochs with up to nine logs each. It took 30 to 59 s under `auto`.

**Cause.** One hole was fetched at a time, so each log cost a round trip to another site and a sync, however short it was.

**Fix.** Up to sixteen logs are asked for at a time, all but the newest in pieces of 32 KiB. Their pieces are still written one at a time,
and within the same 5 MB a second.

**Cost.** Up to 1 MiB is on its way, where it was half of that. The request has one more field.
