# A node that moves before its host name does keeps the cluster degraded

- **Kind:** promise
- **State:** mended
- **Test:** `TestAcceptedStreamFollowsTheDialersName` in `internal/transport`
- **Found by:** tests of the runbook on real processes, after 8a43593f

**How it showed.** A node came back on another machine, and its name followed 8 s later. It rejoined, but sent to other sites only by TCP from then on. The status stayed
degraded, and said to open ports for UDP that were open.

**Cause.** `acceptStream` resolves the dialer's name once, and sends the stream's acknowledgements there for as long as the connection lives. A failed look-up,
which is the test's case, is kept too. Nothing redials a connection that works by TCP.

**Fix.** A stream that is in use looks the name up again every 10 s, in the background, and keeps the last address if that fails. Meanwhile the status names the host name as a possible cause.

**Cost.** Those look-ups, where nodes are named by host.
