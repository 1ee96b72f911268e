# Sequences

Nearly every application's tables have a `serial` or an identity. A counter in a row would be the hottest row of the cluster, and would make each
insert a conflict. `nextval` must be local, never repeat, and give a rerun beside the adjudicator its values.

## Options

Only the last was built.

| option | against it |
| --- | --- |
| time and a node's number, as in Snowflake | does not fit an `int`, nor JavaScript's numbers; tests expect 1, 2, 3 |
| each node takes every nth value | nodes come and go; a node with an old disk would repeat itself |
| the adjudicator assigns values at the commit | an interactive transaction shows its id before then |
| **blocks, claimed by a transaction** | a node's first use waits for a commit |

A block lives only in memory, and is used only after its claim has committed. So no disk, old or new, can bring it back.

A fixed size cannot suit both a `smallserial` on nine nodes that restart and 50,000 inserts a second. The first block is a 1,024th of the range, up to
1,024 values. Later ones are sized for 10 s at the rate seen, and claimed at the half, which outlasts a fail-over.

## Reruns

A rerun cannot wait for a block, and with other values it would write other keys than those that it has been given holds for. So the values that the
first attempt drew travel before the program, as runs, and every attempt gets the same. A rerun that wants more sends the transaction back for twice as many.

That second trip was thought to be rare. But a tap that chases its top-up is declined on its site's snapshot, draws nothing, and succeeds only
in the rerun: with an identity column the p99 of those taps was 155 ms and not 95, and the load was off target in four runs of four. So once a statement has been short, for a minute it draws beforehand.

## setval

PostgreSQL's `setval` is not transactional. Here it must void blocks at nodes that may be cut off, and the only thing that reaches those in time is
the conflict check. So a sequence's starting point is a row, which each transaction that draws reads, and `setval` writes. That makes it
transactional. The claims' counter is in another table, so that the first is seldom written and stays in the gateways' caches.

## Cost

CPU for each commit of `peak` at 4,000 a second, with three nodes on two cores of a busy machine, three runs each:

| | µs |
| --- | --- |
| before these objects (5c368be) | 217, 226, 228 |
| with them, unused (7c3937e) | 216, 216, 219 |
| with an identity column and a foreign key on `entries`, and one on `gates` (7c3937e) | 220, 220, 229 |

With the spare values (5a438fe) the last took 222, 224 and 230 µs. One of those runs was on target; in the others the machine was so busy that reads, and plain `peak`, missed too. At that rate waking up is most of the cost, so this understates the share at 50,000 a second.
