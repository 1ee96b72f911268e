# Changing formats while the cluster runs

## The problem

One number covered every message and file, and a node refused a peer of any other. It rose from 4 to 8 in one round, and each step stopped all nodes.
What read old data lay in the code that keeps commits safe, and told formats apart by a record's length. A review traced 17 of [the bugs](bugs/README.md) to it.
The tests had a data folder with a few rows, which they opened and did not serve. And the commit path was about to be rebuilt.

## The options

None is on a commit's way, but for one byte in each envelope, program and recipe, so nothing was raced. An earlier attempt (ff22a13) had built the left column of the first three rows.

| question | rejected | chosen |
| --- | --- | --- |
| in which format is a message? | the newest that both ends of a connection speak. The new code then runs before the operator has finalized, a relay of the old release drops the new fields, and a queue must be dropped when the peer changes | the cluster's, named in the envelope. A node with an empty or old disk learns it from `hello` |
| how is a proposal to raise the format encoded? | in the format before, so that every member can read it. The first revision of a format then cannot have its new fields | an epoch is always in its own format, and its first fields never change. A member that cannot read the rest knows that it is a decision, and stays out |
| when does the format rise? | in any revision. One log would then have entries of two formats | with a new epoch, which costs a hand-off's pause |
| how do fields come and go? | tags, as in protobuf. They cost time in every commit, and an old node that drops a field from an epoch and stores it again is wrong without knowing | `Codec.Since` |
| who raises it? | the council, as soon as all can. The last node's restart would silently end the way back | an operator. The request lasts 3 s, and only if it could be granted when it came |
| may a node run a program of another release? | never. No hot row would be run again beside the adjudicator for as long as a rolling upgrade lasts | if it has the same stamp, which rises only when programs change. A program or a recipe of another goes back to its gateway |
| how does a folder know that it is converted? | a marker file. Any one file may be put back from an old disk, and the marker would vouch for it | each file names its own format, and the steps run at every start |
| when is an old catalog converted? | only in a transaction. Clients would have to wait for it, after a restore too | in memory as it is read, and a transaction then stores that, so that no later release has to come to the same result |

**Format 8 to 9 stops all nodes.** To speak 8 would have frozen every message while they were all being changed. But a node converts its folder as it starts, and
an operator who tried a rolling restart would have lost the way back on that node. So it first asks the others for their `hello`, and ends if one is old.

**Files of formats 4 and 5 are not converted.** We meant to stamp them with their owner, and delete `control/oldfiles.go`. But the stamp would be a guess, which
[several bugs](bugs/nameless-old-files-are-taken.md) came from, and would afterwards pass for a record. They are trimmed or rewritten within hours anyway.

## What the tests found

The real data of 0f3ed47 and 099e3b7, and a backup of 4d04225, all opened at the first try. The loss of power at each write of a start found
[a bug that has nothing to do with upgrades](bugs/marker-outlasts-its-manifest.md), once in three runs, since it needs names to be kept out of order.

## What we guessed wrong

- That a short life is enough for the operator's request. In the simulator one that had been refused, since a node had the old release, was granted two seconds later when that node came back with the new.
- That a restored name keeps its commit timestamp. It gets that of the restore, as the runbook says.

## Not done

No released format has yet changed a message, a log's entries or rows under these rules. Indexes do not record which format's functions computed them:
a release that changes a function's meaning relies on [the audit](audits.md).
