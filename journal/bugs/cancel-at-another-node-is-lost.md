# A cancel request that reached another node was dropped

- **Kind:** promise
- **State:** mended
- **Test:** `TestContract` in `test/e2e`
- **Found by:** an outside review of 099e3b7

**How it showed.** A cancel request has a connection of its own, which a load balancer takes to any node. The statement ran on.

**Cause.** A node looked only among its own connections.

**Fix.** The key has a hash of its node's name, and the request is forwarded to the members that match. To send it to all would let any stranger multiply his traffic.
The client's connection stays open until the reply, for 2 s at most, and a request that is over a second old is dropped. So it cannot hit the next statement.
