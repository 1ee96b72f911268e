# A resumed call taught a shortcut that did not fit its template

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestResumedCallTeachesNoShortcutThatMisfitsItsTemplate` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** A statement came to `random()` for the first time after its shortcut had been learnt. Then a slow call was given back to its session, to be logged.
The shortcut that was learnt from it sent a seed which its template did not expect, so the adjudicator would have read random bytes as parameters.

**Cause.** The template was the resumed call's, and the flag for the seed was from the program as it had been encoded anew.

**Fix.** A request that resumes a call teaches no shortcut. It has one already.
