# On slow disks, members of the council deposed each other, and a fail-over took up to 40 s

- **Kind:** hang
- **State:** mended
- **Test:** `TestSlowDisksElectALeaderWhenTheLastIsLostAtWork` and `TestQuickMembersDoNotDuelOverSlowDisks` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, with syncs of 1.2 s everywhere and the home site lost: one run in ten or twenty took over 30 s to
commit again. With syncs of 2 s at one site, and another lost, the quick nodes of the third took 34 s.

**Cause.** A leader saves the revision and then its proposal before anybody hears of it, which took longer than its turn, so the next member
deposed it. Once the member that all were waiting for was lost, all stood at one moment and split the vote. And a quick candidate got no
more time for the slow disks that its majority needed.

**Fix.** A member with a slow disk has two turns. Members with slow disks take their turns anew after they have given up on another. A
candidate gets [6 s more](slow-disks-split-the-vote.md) also if every majority needs a slow disk. None of 300 runs then took over 29 s,
and the second case takes 20 s.

**Cost.** Where disks are slow, a member that runs and gets nowhere holds the next up for some seconds more. Nothing changes while a
majority has quick disks.
