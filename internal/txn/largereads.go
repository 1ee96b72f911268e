package txn

import (
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/storage/store"
)

// Readers stop no writers for long. A retry's reservation keeps writers off all that the last attempt read, for as long as the next
// attempt takes. For a report on a busy table that is every writer. So more than maxReservedReads rows that are only read, and ranges of
// unknown size, are reserved only once the guess has widened, and only under the shortest lease. A transaction that needs them for
// longer cannot win while they keep changing. It ends with an error that no client retries.

const (
	// maxReservedReads is the contract's: the most rows that a transaction may read and have reserved for its first retry, or under a long lease.
	maxReservedReads = 10_000
	// A one-message transaction that reads more is tried twice, and up to lastTry times while that ends within largeReadTime.
	largeReadTime = 2 * time.Second
)

const largeReadHint = "Run it at REPEATABLE READ, which does not check the rows that it only reads, or have it read fewer rows. " +
	"A change of a table's definition needs a transaction of its own instead, or one that begins with LOCK TABLE."

var (
	errLargeReadConflict = &pgerr.Error{
		Code: pgerr.SerializationFailure, Message: errConflict.Message, Hint: largeReadHint,
		Detail: "The transaction has read over 10000 rows, so the rows that it only reads are reserved only from its third try on, and only if it takes under a second.",
	}
	errSlowConflict = &pgerr.Error{
		Code: pgerr.SerializationFailure, Message: errConflict.Message,
		Detail: "The transaction has taken over 4 s, so the rows that it only reads are not reserved for its retry.",
		Hint:   "Begin it by reading the busy rows FOR UPDATE, or run it at REPEATABLE READ if it only reads them.",
	}
	errLargeReadRefused = &pgerr.Error{
		Code: pgerr.LimitExceeded, Hint: largeReadHint,
		Message: "a transaction that reads over 10000 rows may keep writers from them only briefly, and others changed them during each of its attempts",
	}
	errSlowReadRefused = &pgerr.Error{
		Code: pgerr.LimitExceeded, Hint: errSlowConflict.Hint,
		Message: "the transaction takes too long to keep writers from the rows that it only reads, and has conflicted in each of five tries",
	}
)

// briefLease is the shortest lease of the transaction's kind.
func (s *session) briefLease() time.Duration {
	if s.oneMessage {
		return oneMessageLease
	}
	return interactiveLease
}

// mayReserveAnyRead reports whether the next try may keep writers from any number of rows that it only reads.
func (s *session) mayReserveAnyRead() bool {
	return s.place.guess.breadth >= askedRanges && s.place.took <= s.briefLease()
}

// readsTooMuchToReserve reports whether the attempt is checked for more than maxReservedReads rows.
func (s *session) readsTooMuchToReserve() bool {
	// A row that is found through an index is read twice, and one of the two counts.
	var rows, entries int
	count := func(table keys.Table, n int) {
		if table >= keys.FirstUserTable && table.Place() > 0 {
			entries += n
		} else if table >= keys.FirstUserTable {
			rows += n
		}
	}
	scanned := map[keys.Table]int{}
	for i := range s.spans {
		if read := &s.spans[i]; read.checked(s.opts.Isolation) {
			count(read.span.Table, read.covered)
			scanned[read.span.Table] += read.covered
		}
	}
	for i := range s.rows {
		r := &s.rows[i]
		switch table := r.Key.Table(); {
		case !r.read || r.op == keys.Insert || !r.checked(s.opts.Isolation):
		case (r.op != 0 || r.guarded) && scanned[table] > 0:
			scanned[table]-- // A scan has probably found it.
		default:
			count(table, 1)
		}
	}
	return max(rows, entries) > maxReservedReads
}

// tablesOnlyRead returns the tables in which the attempt's scans have covered more rows than it changes or locks. The scans
// of any other table, such as that of an UPDATE of a range, can be reserved without reserving a row that was only read.
func (a *attempt) tablesOnlyRead() map[keys.Table]bool {
	scanned := map[keys.Table]int{}
	for i := range a.spans {
		scanned[a.spans[i].span.Table] += a.spans[i].covered
	}
	changed := map[keys.Table]int{}
	for id, t := range a.tables {
		changed[id] = t.replaced
	}
	for i := range a.rows {
		if r := &a.rows[i]; r.op != 0 && r.op != keys.Insert || r.lock >= noKeyUpdate {
			changed[r.Key.Table()]++
		}
	}
	onlyRead := map[keys.Table]bool{}
	for table, covered := range scanned {
		onlyRead[table] = table >= keys.FirstUserTable && (changed[table.Family()] == 0 || covered > changed[table.Family()])
	}
	return onlyRead
}

// explained returns the error that the client is shown for err.
func (s *session) explained(err error) error {
	switch {
	case err != errConflict:
	case s.place.isHopeless() && s.place.readsUnreserved:
		return errLargeReadRefused
	case s.place.isHopeless():
		return errSlowReadRefused
	case s.place.readsUnreserved:
		return errLargeReadConflict
	case s.place.verySlow:
		return errSlowConflict
	}
	return err
}

// exposure counts the losses in a row after which some of a transaction's reads could not be reserved.
type exposure struct {
	losses int
	// toBlame says that in one of them no turn for its other rows could have helped.
	toBlame bool
}

// isHopeless reports whether the client is to be told to stop trying.
func (p *place) isHopeless() bool { return p.exposure.toBlame && p.exposure.losses >= lastTry }

// largeReadIsHopeless reports whether a one-message transaction has lost often enough with its reads unreserved.
func (s *session) largeReadIsHopeless() bool {
	p := &s.place
	if p.large && p.tries >= lastTry {
		return true
	}
	return p.readsUnreserved && (p.tries > 1 || p.surveyOutrun) && s.g.env.Now()-s.arrived+p.took > largeReadTime
}

// examinedFor estimates how many rows a filter was tried on, for a page that is not the last. A page of wide rows ends before its limit.
func examinedFor(page store.Page, limit int) int {
	const pageBytes = 1 << 20
	if len(page.Rows) == 0 {
		return limit
	}
	return max(min(limit, pageBytes/(len(page.Rows[0].Key)+len(page.Rows[0].Value))), len(page.Rows))
}
