# Changing the password and the authority while clients log in

A node read the superuser's password once, at its start. Changing it meant a rolling restart, during which each client was refused by some of the
nodes, and status called that healthy. Certificates were read again, but a new authority needed all files replaced at one instant.

## The password

| option | verdict |
| --- | --- |
| keep it in the catalog, as other roles' are | not built. An operator must get in at a node that can read nothing |
| read the file again | not enough: clients and nodes cannot all change at once |
| **read it again, and take either of two lines** | add, move the clients, remove |

SCRAM tells the client a salt before the client shows which password it has. So both verifiers share one salt, and the server runs two
conversations with one nonce, which differ only at the proof.

## Telling that nodes differ

Each node's pings carry 31 bits of its passwords, stretched as a verifier is and salted with the cluster's name. Only peers get pings, and a peer
has all the data anyway. Status names the groups of nodes that agree, and never the digest: with it, the role that may only watch
could try guesses at leisure.

A difference is a note, and leaves the cluster healthy. Otherwise an operator who changes the password by a rolling restart would wait for ever after the first node.

We first meant the runbook to wait for "healthy" after each step. But a cluster that has not yet noticed any new file is healthy too. So status says
what *every* node has, such as "Every node takes 2 passwords", and the steps wait for that.

## The authority

`ca.crt` may hold two, and the first issues. That gives the usual three steps: trust both, reissue, retire. A node keeps its old files if the new ones would
not accept its own certificate, so retiring too early takes no node down.

Connections that were made under the old authority stay open. Closing those that no longer verify would close every link between nodes in the same second,
which is a fail-over. After a leak the runbook restarts the nodes one by one instead.

## How it is tested

`TestRunbook` takes the shell blocks out of the runbook, and runs them on six nodes, which the commands of the real units start. Ferrolink's traffic runs, and a client
logs in every 20 ms. No request or login may fail.
