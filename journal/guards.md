# Guards for the commit path

## The problem

A node takes its fast ways only under load, and the checks have little load. Reading 54cd292a showed two more holes.
No default seed ran typed programs: `seed%4 == 3` chose both SQL and closures. And the simulator's model had all of SQL's shortcuts on, so it shared their bugs.

## One list of shortcuts

`base/shortcut` names each, and gives it a mode: usual, off, forced or random. The switches hang on the node's board, which every core has already.
In production the pointer is nil, so a question costs one comparison.

| option | why not |
| --- | --- |
| a field for each in its own core's configuration, as `Gateway.Placement` and `Threads.Always` were | a new shortcut needs a line in the simulator, the lab and the flags, and gets none |
| a setting in the cluster file | operators would find it, and it would have to be supported |
| a package variable | the simulator runs many nodes and seeds in one process |
