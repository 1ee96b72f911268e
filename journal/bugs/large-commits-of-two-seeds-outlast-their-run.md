# A large commit was unanswered 30 s after the faults of two seeds had ended

- **Kind:** hang
- **State:** not a bug
- **Test:** `TestSeeds` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** A new check wanted no memory reserved at the end of a run. Seeds 87 and 231 failed it, each with a commit of about 2 MB under way.

**Cause.** Those seeds give their gateways tiny pieces. A trial build that printed each piece showed both commits still advancing:
in seed 87 by 50 to 120 bytes a round trip, and in seed 231 by a few pieces of 4 KiB.

**Fix.** The check passes over a gateway that has a transaction under way.

**Cost.** It judges no balance at such a gateway.
