# Going on with eight nodes after a ragged power loss

## The problem

The power fails, some nodes before the rest, and one never returns. The cluster had begun to adapt to the first losses, so
[the eight waited for the ninth](bugs/small-council-needs-every-seat.md). With two nodes of one site down, that was so if the ninth was any of the other seven.

## What cannot be had

Say that the cluster can come to commit with only one whole site S and one more node n, after the other nodes have failed. Take two histories:

1. Those other nodes fail. At that moment S and n lose power too. All but n return.
2. Those other nodes fail. S and n go on, and acknowledge a commit. They lose power, and S is put back from snapshots of the moment at which it lost power in the first history. All but n return.

The eight have the same bytes on their disks in both, and hear the same from each other. So they act alike, and to go on loses a commit in the second, in which only one site has old disks.
Any design must therefore wait for n, or not go on with S and n, or trust old disks. No clock helps, since the restart may come at any time.

We promise to go on with a site and one node in two cases: if n is the last of its site, and if the third site has lost its votes. So those waits stay. All others were needless.

## The options

| option | result |
| --- | --- |
| shrink only after a delay | tried earlier. A second site that is lost within the delay stops all commits |
| never shrink beside two whole sites | it ends the wait for the last of a site, by giving up that promise. Not built |
| a majority in each of two sites | it also ends the wait after a site has lost its votes, but no longer outlasts two more nodes. Not built |
| the last node of a site casts that site's three votes | chosen |
| shrink nothing while losses still spread to other sites | chosen |

## Why

Among seven equal votes, any whole site and any one node are a majority, so each node is such an n. With nine votes, of which the last node casts three, only that node is.
In the simulator, none of the six ways to lose two nodes, and then a node of another site, ends in a wait.

That leaves the last node of a site, and a power loss makes each node that in turn. A smaller quorum is of use only to nodes that outlive the loss.
So while nodes of other sites are still falling silent, a revision that cannot wait keeps the voters. That lasts two seconds at most.

## The cost

If the last node of a site fails together with two others, the remaining four no longer decide, just as four of nine never did.
Two losses in one site, beside a fresh one in another, pause commits for about 0.3 s more.

## What is left

Losses count as spreading only while they are under 0.3 s apart. In four trials of the check's `node-stays-down` on an overloaded machine, one still ended in the wait.
Its kills were half a second apart, and the first site to go had lost its votes by the last. That is the second case above, so the check asks for more than can be had when its kills are slow.
