# Strangers could take a node's processors with TLS handshakes

- **Kind:** security
- **State:** mended
- **Test:** `TestFloodOfHandshakesIsPacedAndDelaysNoOtherAddress` in `internal/transport/listen`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Each first message of a handshake made the node exchange keys and sign, outside any slot, and the same bytes could be
sent again and again.

**Cause.** The number of strangers' connections was bounded, but not how fast they came and went.

**Fix.** Each port answers 400 a second for each processor. The others wait, addresses take turns, and one that is dropped meanwhile costs
nothing.

**Cost.** Thousands of clients that connect at once wait for seconds. A flood from an honest client's own address
[keeps most of its new connections out](handshake-flood-from-own-address.md).
