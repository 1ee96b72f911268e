# Eight nodes waited for the adjudicator, whose neighbours had lost power first

- **Kind:** hang
- **State:** mended
- **Test:** `TestEightNodesGoOnThoughTheAdjudicatorsNeighboursFailedFirst` in `internal/harness/sim`
- **Found by:** `TestEightNodesGoOnThoughAllFailedInTurn`, once other changes had shifted its pings

**How it showed.** All nine nodes lost power 0.1 s apart, the adjudicator's two neighbours first, and the adjudicator never returned. The eight then waited for it. That was so at one seed of twelve in 0.2.0, and later at six.

**Cause.** [No quorum shrinks while losses spread](../ragged-power-loss.md). But the adjudicator gave up its second neighbour before the next site's silence could show, and at once proposed to be its site's only voter.

**Fix.** When home has lost two nodes together, it waits 0.3 s for news of the other sites, as those already did. No seed of the twelve fails.

**Cost.** When both of the adjudicator's neighbours fail together, commits pause for up to 0.3 s more.
