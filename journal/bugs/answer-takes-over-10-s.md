# Over very slow links, a request took more than 10 s

- **Kind:** promise
- **State:** limit
- **Test:** `TestLargeCommitOnANarrowLinkIsAnsweredWithinTenSeconds` and `TestLongStatementIsChargedOnlyForItsWaits` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** With 900 ms added to every link, a query of eight transactions took 15 s, and an index build 13 s. The build now takes 6 s.

**Cause.** Each transaction or step has [its own deadline](statement-has-several-deadlines.md). The contract bounds the answer of a node that *cannot make progress*, and these make it all the while.
Eight commits, one after another, are eight round trips of 1.9 s. So that query could be answered in 10 s only by an error, after half of it had committed.
The outside checker agrees. At e44cd9a it saw one commit every 1.9 s, and when it cut the site off after 7 s, the query had its 40003 two seconds later.

**Fix.** [The page for applications](../../docs/use/errors.md) said that no statement waits for over 10 s, and now says what the contract does.

**Second reading.** It stands, though not by that example: a query's transactions could cross the link together. But a commit whose bytes need 13 s to reach a second site cannot be
confirmed sooner, and an error at 10 s would mean that it never commits.

**Cost.** None.
