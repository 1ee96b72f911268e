# Large bursts of datagrams overflowed a router's shallow queue

- **Kind:** promise
- **State:** mended
- **Test:** `TestBurstsSpareAShallowQueue` in `internal/transport/datagram`
- **Found by:** a review of the change before its release

**How it showed.** In simulation, 20 MB a second crossed a link of a gigabit, whose queue held 150 kB. The median write was 147 ms late, and 1.5 ms with bursts of 128 KiB.

**Cause.** [A burst had grown with the sockets' buffers](../holding-peak.md), which say nothing of the path between them. Each large write lost its end, and its parity with that.

**Fix.** For ten minutes after any loss, a stream sends more than 128 KiB at once only if its last flush left work over, and its timer then came late.

**Cost.** On a lossy link, a large write of a node that is seldom run waits for one more flush.
