# After a split vote, every member of the council waited for another

- **Kind:** hang
- **State:** mended
- **Test:** `TestTwoLeadersOfTheCouncilDoNotDuel` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, once a change elsewhere had shifted that test. As the disks at home turned slow, the adjudicator stayed
there for over 2.3 s.

**Cause.** A slow member with a short log asked for votes, which made three others stand at one moment. The first of those then gave way to
an earlier member, for a request of a past term. That one had voted for the third since, and gave way to it.

**Fix.** A candidate gives way to an equal only for a request that is not of a past term. And a member that stands aside, since it is slow,
urges nobody to stand.

**Cost.** None.
