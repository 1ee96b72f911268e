# `pg_stat_activity` dropped the comment before a statement

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestActivityShowsTheCommentThatTagsAStatement` in `internal/sql/sqltest`
- **Found by:** pg-boss's own tests

**How it showed.** pg-boss tags a background migration with a leading comment, and cancels it by looking for that in `query`. It found nothing, and the migration ran on.

**Cause.** A simple query is cut into statements at their first tokens, so that those which differ only in literals or in such a tag share a plan. The monitor was given the cut text.

**Fix.** The monitor gets the text with its comments. The plan is still shared.

**Cost.** None.
