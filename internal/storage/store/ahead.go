package store

import (
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// leastAhead is the least of a page that is kept for the next one. With less, its store would only be asked again
// a moment after the others, and the stores would no longer work side by side.
const leastAhead = maxPageBytes / 4

// readAhead holds the parts of the stores' pages that lie beyond the edge of their merge. Without it, each store would
// send its next wide row again for every row of the others that comes first.
type readAhead struct {
	at    clock.Timestamp
	pages []Page
}

// Unread returns the buckets that the stores must be asked for, for the scan's next page as of a timestamp.
func (q *Scan) Unread(at clock.Timestamp) keys.Set {
	if q.ahead.at != at {
		q.ahead = readAhead{at: at}
	}
	unread := q.Buckets
	for i := range q.ahead.pages {
		unread = unread.Without(q.ahead.pages[i].Buckets)
	}
	return unread
}

// Continue is Merge, given pages for the Unread buckets. The scan may be used again only from the edge of the result on.
func (q *Scan) Continue(pages []Page) Page {
	pages, q.ahead.pages = append(pages, q.ahead.pages...), nil
	merged := q.Merge(pages)
	for i := 0; merged.More && len(pages) > 1 && i < len(pages); i++ {
		rest := pages[i]
		rest.Rows = rest.Rows[len(q.Before(rest.Rows, merged.Edge)):]
		if rest.Size() >= leastAhead {
			rest.Rows = slices.Clone(rest.Rows) // The caller may change the merge's list, which may be this one.
			q.ahead.pages = append(q.ahead.pages, rest)
		}
	}
	return merged
}
