# With each link down one way, all nodes could stay cut off for good

- **Kind:** hang
- **State:** mended
- **Test:** `TestRingOfCutsIsGoneAroundWheneverItCloses` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, in 6 of 60 runs with other luck than the test of [the first fix](ring-of-cuts-stops-commits.md).

**Cause.** A node took a relay only if that had lately said that it hears the node. In a ring it can say so only through a relay of its own.
Once all had fallen silent together, none had anything to go by.

**Fix.** As the last resort a node tries a relay that it does not hear, if the receiver hears it. The same 60 runs then all served.

**Cost.** None.
