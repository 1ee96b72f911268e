# Draining a site, and preferring one

To stop a whole site, an operator sent SIGTERM to its nodes. Nothing checked that the other two could go on. Each node handed its roles to a neighbour that was
about to stop too, and the adjudicator came back, with another pause, whenever a node of the site had been up for five seconds.

## What a drain takes away

| option | verdict |
| --- | --- |
| mark each member as leaving | no: that moves rows to the rest of the site, and a site's last node cannot leave |
| take the site's votes too | not built. The cluster would survive no other site's loss from the drain on, and not only from the stop on |
| **only the adjudicators and `/readyz`** | no quorum depends on a drain, so a wrong or late one can cost time, and never a commit |

The refusals are therefore advice, and are made by the node that takes the request: another site is drained, or status does not find that commits would survive this site's loss.
If that changes later, status says so, and the drained site still votes.

## How the adjudicator moves

The plan adds 15 s to the cost of the drained site as a home, and takes 15 s from the preferred one's. The planner then moves as it does to a faster site, with a standby
there first, and only among the sites that are fit. So faults overrule the plan with no rule of their own. Spread adjudicators have no home, and skip the drained site's nodes.

## Late requests

A request is sent to all nodes, and kept for three seconds. A drain that arrives after its undrain must do nothing. So the plan has a version, and a request is granted
only as the successor of the plan in force. Two drains that race cannot both win for the same reason: the loser is checked anew, and refused.
