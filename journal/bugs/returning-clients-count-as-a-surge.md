# Clients that came back to a node were held in line as a surge

- **Kind:** promise
- **State:** mended
- **Test:** `TestTrafficThatReturnsIsNotHeldBack` in `internal/txn/admission`
- **Found by:** a trace of the drill at 100,000 a second

**How it showed.** For up to a second after its clients came back, a node that had been paused or restarted kept their fares in the narrow window. They waited 150 to 350 ms, with room everywhere.

**Cause.** All classes rose from nothing together, but did not seem to. A bystander's rate was averaged over a longer time than a suspect's, a small class's growth was counted from 10 a second, and one that had been forgotten had not grown at all.

**Fix.** Only a class that had 40 a second before can show that another has surged. If it has doubled itself, it is measured as the suspect is.

**Cost.** Traffic that is under a second old is told from a surge only by its cost.
