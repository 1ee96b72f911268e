# A node that was lost with a transaction open kept every store from freeing room

- **Kind:** promise
- **State:** mended
- **Test:** `TestPinsOfALostNodeEnd` in `internal/storage/store`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A dropped table kept its room on every disk, for as long as the node stayed away.

**Cause.** Stores went by the pins in each peer's last status, and only the gateway that made a pin ever ended it.

**Fix.** The pins of a node lapse an hour after it was last heard, which is as long as any snapshot is kept.

**Cost.** None.
