# Finalizing swapped a view's columns, and a refresh stored rows that nothing could read

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestViewsKeepTheFieldsThatTheyHaveSelectedByAnAlias` and `TestRefreshStoresNoRowOfOtherTypes` in `internal/sql/sqltest`
- **Found by:** a tester of upgrades, on real processes

**How it showed.** A view of 0.2.0 selected `(l).src` from the whole row of `legs x (id, dst, src)`, through a subquery. In format 11 it gave the other column. A materialized view then stored texts as integers.

**Cause.** From format 11 [such a row has its table's names](aliased-row-has-other-keys.md), and no step rewrote the texts that were bound by the aliases. `REFRESH` did not compare its query's types with the view's.

**Fix.** The step to format 11 gives such a selection the field's own name, in every stored text. `REFRESH` gets 42804 if the types differ.

**Cost.** A view that 0.3.0 has already finalized stays swapped, since nothing tells it from one that was written for the new names. So does a function whose body is a string.
