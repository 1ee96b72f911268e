# On busy hosts, nodes are judged slow, and roles move with no fault

- **Kind:** promise
- **State:** mended
- **Test:** `TestNoNodeIsSlowOnHostsThatAreEquallyBusy` in `internal/harness/sim`
- **Found by:** [runs on twelve servers](../runs/machines.md#with-headroom-and-warm-heirs)

**How it showed.** At peak, each cluster logged 230 to 330 revisions in eleven minutes, many for a node that was judged slow for about two seconds. The adjudicator moved two or three times.
In the script every host stops its node for 55 ms at random, about once a second. One is judged slow after 18 s, though no other is better. The script shows that verdict, and not the moves.

**Cause.** A node is compared with its neighbours over about a second, in which chance alone can make it the worst by far. Which detector fired on the servers is not known.

**Fix.** Under a heavy load, findings of slowness add to [a debt](../debt.md), and roles move only once that is 1.5 s. A bad second runs up about 1.1.

**Cost.** Under a heavy load, a node that stays slow keeps its roles for about 2 s, where it kept them for under 1.
