# A flood of TLS handshakes from many addresses kept most new clients out

- **Kind:** promise
- **State:** mended
- **Test:** `TestClientsGetInDuringAFloodFromManyAddresses` in `internal/transport/listen`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** During a flood from 200 addresses a third of the honest clients got in. Connections that were open went on.

**Cause.** Handshakes [are paced](handshakes-take-the-processors.md), and those that wait count as strangers, of whom a full port drops the
oldest. Addresses took turns, but shared 32 queues, and the port remembered nothing of them.

**Fix.** Each port counts, for each address, the connections that have lately not logged in, and halves that every 10 s. The address with
the lower count has its handshake first, and is dropped last. So once each of the flood's addresses has come, 99 in 100 clients get in. That
does nothing for [the flood's own address](handshake-flood-from-own-address.md).

**Cost.** 128 KiB a port. An address that often fails to log in waits behind all others while handshakes are beyond their pace.
