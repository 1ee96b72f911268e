# Two seeds of the simulator failed, and nobody knew why

- **Kind:** test
- **State:** not a bug
- **Test:** `TestDamagedTailBesideANewVoterDoesNotStopTheSeal` in `internal/harness/sim`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** At f0eaf6c, seed 7202194 never served again. Seed 30682 once ran into the simulator's limit of two minutes.

**Cause.** In 7202194 a site lost power just after the cluster was founded, before it had any log, and the only copy of an entry then got a
bad byte. That is [a new voter beside a damaged tail](damaged-tail-beside-a-new-voter.md): the seed passes at f0eaf6c if that node does not
report a blank disk. For 30682 we found no loop. It ends, and passes, in all three modes at f0eaf6c, at 6d3e994 and at each of the 37
commits between them that changed a core. It is a long run, which took from 1 to 32 s as the machine got busier, and the limit is in real
time. The machine then had up to ten times more work than cores, which is the likely cause.

**Fix.** The first had been mended meanwhile. The second needs none.

**Cost.** None.
