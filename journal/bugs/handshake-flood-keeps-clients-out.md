# A flood of TLS handshakes keeps most new clients out

- **Kind:** promise
- **State:** open
- **Test:** `TestClientsGetInDuringAFloodFromManyAddresses` in `internal/listen`

**How it showed.** During a flood from 200 addresses a third of the honest clients got in. Of those at the flood's own address, one in a
hundred did. Connections that were open went on.

**Cause.** Handshakes [are paced](handshakes-take-the-processors.md), and those that wait count as strangers, of whom a full port drops the
oldest. Addresses take turns, but share 32 queues. Before its handshake nothing else tells a client from the flood.

**Fix.** None yet. Without the pace a flood takes the processors, and so harms the open connections too. To accept nobody while others wait
would move the line into the kernel, where even one address fills it. Left to try: a queue of their own for addresses from which a client
has lately logged in. That does nothing for a new address, or the flood's own. Meanwhile, let only the applications' networks reach the
ports.

**Cost.** None.
