# Around a very lossy link, the requests of one pair of nodes stood still for 5 to 9 s

- **Kind:** hang
- **State:** mended
- **Test:** `TestStreamIsPatientOnANarrowLink` and `TestStalledHandshakeIsGivenUpSoon` in `internal/transport`
- **Found by:** a run of `tidewater check`

**How it showed.** In `tidewater check` under `spread` with `heavy-loss` (seed 563972008), a few commits waited 5.25 s during a loss of 90%,
and others 9 s after its end. They held hot rows, whose writers at the third site then waited as long.

**Cause.** Two waits in the transport fit those times. A lost request was not sent again for 5 s if its link was narrow, and heavy loss
makes a link look so. And a handshake that began when a ping had just passed directly had 10 s, which TCP used up in its back-off while the
healed link was already the route.

**Fix.** A request is waited for only where the link also has a backlog or a queue. A handshake with a node that is in touch has about a
second and four round trips, and twice as long at each try while pings pass directly.

**Cost.** None.
