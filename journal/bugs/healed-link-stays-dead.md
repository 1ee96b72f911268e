# A link that had been very lossy stayed dead for some nodes after it had healed

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamThatIsNeverHeardIsReplaced` in `internal/transport`
- **Found by:** the outside review of 0f3ed47

**How it showed.** The link from east to west lost 90% for 7 s, and healed. Central was lost 3 s later. One or two nodes at west then committed nothing for up to 8 s.

**Cause.** A connection that was dialed during the loss had finished its handshake, but for the last message, the offer of the stream's keys. TCP had backed off for many seconds on that one.
So the receiver dropped every datagram of the stream. The dialer took the link for well, since it watched only the pings, which have a connection of their own.

**Fix.** A new stream that is not answered within a second and two round trips is replaced. While pings get through directly, each try gets twice as long, since a long queue looks the same.

**Cost.** None.
