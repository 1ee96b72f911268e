# Recording a change once

An operator could not tell who had dropped a table. `log_statement = 'ddl'` logs what was sent: also what was rolled back, and nothing of what a function did.
Here a transaction may also be run several times, on two nodes, and only one attempt counts.

| option | verdict |
| --- | --- |
| log where the statement runs | not built. It would record attempts |
| compare the catalog before and after | not built. It knows neither who nor how |
| a row in a system table, written by the transaction | not built, for lack of time. It is the only one that no crash can part from its commit. But it is a new kind of stored data, for backups, the archive, the change feed and full disks to deal with, and needs a rule for forgetting |
| **note each change in the transaction, and send the notes with the answer** | savepoints, handlers and reruns take a note back by the code that they had already. The gateway gets one answer, and writes it down |

A replay's answer does not reach its gateway. So its notes are part of the hash that it must reproduce.

A gateway that dies between a commit and its answer would write nothing. So it first leaves the notes in a file of their own, and its next start records them as in doubt.
Only the row in a table could have said which way that went.

Anybody can cause refusals, and any role logins. With one bounded file, either could push the changes out. So there are three.
