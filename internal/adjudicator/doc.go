// Package adjudicator decides transactions: it checks them against the recent writes to its key
// ranges, and stamps them or aborts them.
//
// A transaction goes whole into the log of one adjudicator, its coordinator, which first has the other
// owners of its keys check and hold them. It knows keys and timestamps, and no SQL. It keeps nothing
// on disk, and only its table of rows outlasts an epoch.
//
// Start with advance, in decide.go. It takes a request through four steps.
//
//  1. Check. Each key, span and definition is looked up among the last seconds' writes (package conflict,
//     spans.go, schema.go). A request that has conflicted and cannot be run again here is refused at once.
//  2. Yield. If its writes would spoil another client's reservation, it waits for that to end (locks.go, and
//     package reservation). This step only schedules, and could be left out without harm to any promise of safety.
//  3. Acquire. If other adjudicators own some of its keys, it asks them for intents (intents.go, intenttable.go), which
//     are taken as in wound-wait locking (woundwait.go). Their answers are checked too.
//  4. Commit: it is stamped and put in the log. If something has changed, it is first run again on the spot
//     (rerun.go), or just has its additions redone (commutative.go).
//
// With one adjudicator and only one-message transactions, steps 2 and 3 find nothing to wait for.
//
// A call has had no attempt, and skips all but step 4 (calls.go, routines.go). It reads the table of rows (package rowtable, resident.go),
// which loader.go fills, and which heir.go keeps warm at the likely successors. valve.go tells gateways whether calls find their rows.
//
// A lone adjudicator that is busy runs its calls on several threads, each with a range of buckets (round.go, thread.go, ranges.go).
// Package order keeps their commits in one order.
//
// That table, negativecache.go, rangecache.go and readahead.go spare reruns their reads of stores, and batch.go spares
// checks their cache misses. budget.go, postponed.go and pacing.go keep costly runs from taking all the time.
// contention.go and hot.go only report, and invariants.go is for the simulator.
package adjudicator
