# With one site away, a node that had been cut off stayed behind, and its site did not serve

- **Kind:** hang
- **State:** open
- **Test:** `TestNodeThatWasCutOffCatchesUpWhileASiteIsAway` in `internal/sim`
- **Found by:** the simulator

**How it showed.** In seed 42107090 with an operator, under `spread`, with one node at east and two at west. West-1 was cut off for 3 s. Central
went away meanwhile, and then all the others restarted. East served again, but west-1's frontier stayed where it was for the 94 s that central was away, and
both nodes of west refused their clients with 57P03. Nothing named a site that they waited for. It is the only such run among 12,000 with an operator.

**Cause.** Not known. The seed passed at e22cf7f, which may only mean that it told another story there.

**Fix.** None has been tried. Use the site that serves, and bring back the one that is away.

**Cost.** None.
