# A site whose logs had dozens of bad entries did not serve for half a minute

- **Kind:** hang
- **State:** mended
- **Test:** `TestManyGapsInALogAreMendedSideBySide` in `internal/harness/sim`
- **Found by:** the simulator

**How it showed.** Seed 42024682, at c611842. All three nodes of east had bad entries in a log that the other sites had trimmed, and one had
36 gaps. Its store needed an entry that was in no copy, and was rebuilt only 28 s after the faults had ended.

**Cause.** A store is not told that entries are gone while a holder may yet mend them. The holder asked one node for one gap every 0.1 s, so
with nine nodes each gap cost up to 0.8 s, and each success began the 5 s anew after which mending has stalled.

**Fix.** A node is asked for one gap as before, and for a small piece of up to 63 others with it. Mending stalls after the same time as
before, and a seal waits as long. In that seed the site now serves after 12 s.

**Cost.** While a log is damaged, up to 63 more requests every 0.1 s, each of which may bring 32 KiB, or one larger entry. A store that needs
an entry that is in no copy still waits 5 s after the last gap that could be filled.
