package txn

import (
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
)

// Summarizer lets the stores reduce the rest of a long scan to a few rows, which are then visited in no particular order.
type Summarizer interface {
	// Program is for a store.Summarize, or nil if the scan is to go on as it is.
	Program() []byte
	// Unpack comes before the visit of each of a summary's rows, and returns the value to visit.
	Unpack(packed []byte) (value []byte)
}

const (
	// summaryLanes is the most processors of each store that work for one scan.
	summaryLanes = 16
	// longestRound is how long busy stores may work on a round of requests, before that counts as a wait.
	longestRound = time.Second
)

// laneOf spreads each store's buckets over the lanes, whether those are a range or every nth.
func laneOf(bucket keys.Bucket) int {
	return (int(bucket) + int(bucket)/summaryLanes) % summaryLanes
}

// maySummarize reports whether the rest of a scan, in which the attempt has no writes, can be left to the stores. While
// a scan keeps its rows, only writes that match its filter conflict with it, which is worth more to a writer than speed.
func (a *attempt) maySummarize(q *store.Scan, opts *ScanOptions, found *foundRows) (*session, bool) {
	s, atGateway := a.backing.(*session)
	if !atGateway || !(q.Long() || s.g.Sizes.SummarizeShort) || q.Reverse || opts.Mode != Plain || opts.Skims != nil {
		return nil, false
	}
	switch {
	case s.opts.ReadOnly, s.opts.Isolation != Serializable && !s.oneMessage:
		return s, true
	case s.opts.Isolation == RepeatableRead, s.g.Sizes.SummarizeShort:
		return s, found.tooMany
	}
	// The stores do not count the rows, so a retry has no reservation of what they have summarized.
	return s, found.tooMany && max(found.count, found.examined) > maxReservedReads
}

// summarize has all the stores reduce a span at once. In each round, each of some lanes has one request at each store.
func (s *session) summarize(q store.Scan, program []byte, opts *ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	s.g.summaries.Add(1)
	defer s.g.summaries.Add(-1)
	var lanes [summaryLanes][]store.Part
	for bucket := range q.Buckets.Each() {
		lane := &lanes[laneOf(bucket)]
		if *lane == nil {
			*lane = make([]store.Part, 1)
		}
		(*lane)[0].Buckets.Add(bucket)
	}
	for {
		var parts []store.Part
		for i, width := 0, s.summaryWidth(); i < len(lanes) && width > 0; i++ {
			if lanes[i] != nil {
				parts, lanes[i], width = append(parts, lanes[i]...), nil, width-1
			}
		}
		if parts == nil {
			return nil
		}
		pages, err := s.readParts(&q, program, parts)
		if err != nil {
			return err
		}
		for _, page := range pages {
			if rest := page.Rest(q.Span.Table); rest.From != nil {
				lane := laneOf(rest.From.Bucket())
				lanes[lane] = append(lanes[lane], rest)
			}
			for _, r := range page.Rows {
				value := opts.Summarizer.Unpack(r.Value)
				if opts.Match != nil && !opts.Match(r.Key, value) {
					continue
				}
				if more, err := visit(r.Key, value); !more || err != nil {
					return err
				}
			}
		}
	}
}

// summaryWidth returns how many lanes may work at once. A gateway's scans share the stores' slots, so that no request
// waits there long enough to be taken for lost. While commits are late, each has one.
func (s *session) summaryWidth() int {
	if s.g.env.Now() < s.pacer.yieldsUntil {
		return 1
	}
	return max(1, s.g.ScanSlots/int(s.g.summaries.Load()))
}

func (s *session) readParts(q *store.Scan, program []byte, parts []store.Part) ([]store.Page, error) {
	s.restIfLate()
	s.pacer.rows += freeRows
	if err := s.proceed(0); err != nil {
		return nil, err
	}
	call := &readCall{Read: store.Read{Scan: q, Program: program, Parts: parts}}
	if err := s.readPage(call); err != nil {
		return nil, err
	}
	return call.Pages, nil
}
