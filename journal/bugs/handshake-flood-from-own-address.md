# A flood of TLS handshakes keeps out most new clients of its own address

- **Kind:** promise
- **State:** limit
- **Test:** `TestClientsGetInDuringAFloodFromTheirOwnAddress` in `internal/transport/listen`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** During a flood at five times the pace, about one in five of the clients at the flood's address got in, and fewer as it
grew. Connections that were open went on.

**Cause.** Handshakes [are paced](handshakes-take-the-processors.md). Before its handshake a connection has shown only its address, and
bytes that anybody can send. The same holds for a flood from so many addresses that each comes no more often than a client does.

**Fix.** None is possible at the node. To tell the two apart it must answer the handshake, and without the pace a flood takes the
processors, and so harms the open connections too. To accept nobody while others wait would only move the line into the kernel. [Other
addresses get in](handshake-flood-keeps-clients-out.md). So let only the applications' networks reach the ports, and put no proxy in front
that gives strangers their address.

**Second reading.** It stands for a client whose first message has no secret, as with libpq. One that resumes a TLS session does show one, and could go first. That would spare only such drivers, and no first connection.

**Cost.** None.
