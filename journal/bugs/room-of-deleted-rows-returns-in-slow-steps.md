# On a short disk, the room of deleted rows took five minutes to come back

- **Kind:** promise
- **State:** mended
- **Test:** `TestIdleStoreSoonLetsGoOfWhatIsReclaimed` in `internal/storage/store`
- **Found by:** the time that `TestSmallDisksKeepRoomAndGiveItBack` took

**How it showed.** After a `DELETE` of 200 MiB, each store shrank by 35 MiB in every 40 s. The manual says about a minute for all.

**Cause.** A merge waits while snapshots hold an eighth of the free room in tables that it has replaced. The first room that came back ended the shortage.
From then on the store kept each snapshot for 30 s though nobody had pinned it, and an idle layer for 10 s more.

**Fix.** While the engine reclaims, an idle layer ends after 1 s, and a snapshot that is not pinned goes after 3 s.

**Cost.** Meanwhile a pin has only 3 s to arrive, as during the shortage.

After a long transaction the room still came back late, for [another cause](reclaimer-rests-for-its-waits.md).
