# A login under a role was told `false` of a commit in the space of one of its groups

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestQuestionUnderARoleIsAlsoForTheSpacesOfItsLoginsGroups` in `internal/sql/sqltest`
- **Found by:** a review

**How it showed.** An office had its space from a group, took a reporting role that had another, and asked after its gate's request. 0.3.0 had said `true`. Nor did its `false` stop a request that was on its way.

**Cause.** By the catalog such an office is a pool with two tenants, whose names must stay apart.

**Fix.** The fate tells them apart: a pool asks after what it has sent itself. So another login's commit in any space of the asker's login gives 42501, and the asker's `false` binds the other logins of those spaces. Requests and declines stay in the role's space.

**Cost.** Where tenants share texts, and have logins beside the pool's, a question of the pool can get 42501, and its `false` can cost another tenant's request 23505. 0.3.0 said `true` in the first case, and the same in the second.
Until format 12 the `false` binds the pool's own other tenants too, as in 0.3.0. A login that gave a name under one role is told `false` of it under a role of another space: that is a pool.
