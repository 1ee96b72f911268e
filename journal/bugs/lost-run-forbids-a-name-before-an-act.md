# A run that was thrown away forbade a name, if it went on to a signal or asked after many

- **Kind:** promise
- **State:** mended
- **Test:** `TestLostRunForbidsNoNameWhateverItGoesOnTo` in `internal/harness/sim`
- **Found by:** a tester of 0.3.0

**How it showed.** A sweeper's first run asked after an overdue request, sent a signal, and lost to an extension of the deadline. It answered that it had settled nothing, and the request got 23505.

**Cause.** The names that [a run holds back](discarded-run-leaves-its-signal.md) were forbidden at once before a signal or a `setval`, and when they came to 256 KiB.

**Fix.** A one-message transaction holds them all until it counts. A signal or a `setval` is held back too, and needs no final answer before it.

**Cost.** [A signal that is sent before a wait](signal-before-a-wait-stands.md) may now rest on a `false` that its next run does not get. A transaction that writes has all its names in its own commit, and gets 53000 beyond about 10 MiB of them. One that only reads still forbids them a part at a time, so if a name of a later part commits just then, the earlier parts stand. Before format 11 names are forbidden at once.
