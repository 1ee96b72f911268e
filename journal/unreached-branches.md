# A branch that never runs costs no round trip

## The problem

A plan was *local* if any function that it could reach might need the client's own node: an advisory lock, `set_config`, a system catalog, or a body with `EXECUTE`, which is compiled as it runs.
The adjudicator ran no local plan, so such transactions took turns on a hot row. An open-source ledger has an advisory lock for callers that give a key, and an `EXECUTE` behind a look at `pg_proc`.
It took neither branch, and made 7 transfers a second.

## The design

- **It is decided as the code runs.** Whatever made a plan local now calls `Env.NeedGateway` first. Beside the adjudicator that gives the transaction back. A statement that is local in its own text is still not begun there.
- **An attempt that has come to such code is not run again elsewhere.** Its rerun might take the other branch and commit, and the connection would keep the first run's setting, lock or signal.
  The first version lacked that, and the test of a thrown-away run's signal failed. Earlier releases do not say so, which is why all of this waits for format 11.
- **A function that is bound late has an early form,** compiled whole for the adjudicator when that first needs it. It gives up at a statement that needs late binding, or that did not compile.
  We first meant to put both forms in one unit. But the callers would then rely on the early form's tables, and an `EXECUTE` that alters one of those would get 55006.
- **A catalog table's rows** are the same for all, and are made once for each version of the schema. The adjudicator reads them once they have been made off its thread.
- How a sequence is drawn from must be chosen before the branch is known. That goes by the plan's last run at a gateway.

## Figures

24 clients of pgbench at east, on one hot row, in a lab of nine nodes. The function reads the row `FOR UPDATE`, updates it, and inserts an entry.

| untaken branches | before | now |
| --- | --- | --- |
| an advisory lock | 12.4 a second, 1.9 s each | 312, 77 ms each, which is bound by the clients |
| that, and an `EXECUTE` behind `pg_proc` in a default | 12.2, 2.0 s | 303 to 312, 77 ms |

The first is a flat program. The second relies on the whole catalog, and so takes the watchdog's slower runner.

## What is left

A function that has `SET`, `LOCK` or `SET CONSTRAINTS` gives up when it is entered, and so does one with a declared cursor or a loop over `EXECUTE`.
