# Commits stopped while each of the three links was down one way

- **Kind:** hang
- **State:** mended
- **Test:** `TestCommitsGoOnInARingOfCuts` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, east's messages to central were lost, central's to west, and west's to east. After some seconds every
node said that it was cut off, though each site could reach each other through the third.

**Cause.** A relay counted only if the round trip of its onward link was known, and a link that is down one way has none.

**Fix.** If no other relay is left, a node of the third site serves that hears the sender, and that the receiver hears.

**Cost.** None. Clocks are still compared only over a whole link, so a node that starts in such a ring waits for one.
