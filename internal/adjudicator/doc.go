// Package adjudicator decides transactions: it checks them against the recent writes to its key
// ranges, and stamps them or aborts them.
//
// A transaction goes whole into the log of one adjudicator, its decider, which first has the other
// owners of its keys check and hold them. It knows keys and timestamps, and no SQL. It keeps nothing
// on disk, and starts each epoch empty.
//
// Start with advance, in decide.go. It takes a request through three steps.
//
//  1. Acquire. The request's keys and spans are its claim (claims.go). If other adjudicators own some
//     of them, it asks those for holds (holds.go). A claim that meets another waits, and the older of
//     two may make the younger let go, as in wound-wait locking (waiting.go).
//  2. Check. Each key, span and definition is looked up among the last seconds' writes (memory.go,
//     spans.go, schema.go). If none has changed, the request is stamped and put in the log.
//  3. Otherwise, make another attempt. A request that brought its program is run again on the spot
//     (rerun.go), or just has its additions redone (amend.go). Any other goes back to its gateway,
//     with its keys reserved for the retry (turns.go).
//
// With one adjudicator and only one-message transactions, the first step finds nothing to wait for.
// gaps.go, windows.go and stock.go spare reruns their reads of stores, and wave.go spares checks their
// cache misses. pacing.go keeps schema changes from taking all the time.
// contention.go and hot.go only report.
package adjudicator
