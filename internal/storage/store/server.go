package store

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const (
	// maxParked is how long a read waits for the frontier before it is sent to try another store.
	maxParked = 500 * time.Millisecond
	// maxParkedReads bounds them.
	maxParkedReads = 10_000
	// The rest of a page is sent as it is once its filter has had maxFilterWork.
	maxFilterWork = 20 * time.Millisecond
)

// Compile makes sense of a scan's filter, or returns nil. Each match adds its work to spent.
type Compile func(filter []byte, spent *time.Duration) keys.Match

// Server answers other cores' reads of a Store.
type Server struct {
	env   actor.Env
	store *Store
	// Compile may be nil, and filters are then ignored.
	Compile Compile
	// Summarize may be nil, and summaries are then refused.
	Summarize Summarize
	// parked are reads ahead of the frontier. Stores of one site differ by a fraction of a
	// millisecond, so that is common, and brief.
	parked []parkedRead
}

type parkedRead struct {
	behind func() bool
	since  time.Duration
	lane   actor.Lane
	serve  func(behind time.Duration)
}

// NewServer returns a server for the store.
func NewServer(env actor.Env, store *Store) *Server { return &Server{env: env, store: store} }

// Handle reports whether the message was for the server.
func (s *Server) Handle(from cluster.Process, message any) bool {
	switch m := message.(type) {
	case *getRequest:
		s.serveUnless(func() bool { return s.store.isBehindFor(m) }, actor.Reads, func(behind time.Duration) {
			reply := &getReply{id: m.id, behind: behind, results: make([]result, len(m.gets))}
			size := 0
			for i, g := range m.gets {
				if size > maxPageBytes {
					reply.results[i].refusal = noRoom
					continue
				}
				if g.scan != nil {
					page, refusal := s.store.Scan(g.scan, g.at)
					reply.results[i], size = result{refusal: refusal, page: &page}, size+page.keptSize()
					continue
				}
				row, refusal := s.store.Get(g.key, g.at)
				reply.results[i], size = result{refusal: refusal, version: row.Version, value: row.Value}, size+len(row.Value)
			}
			s.env.Send(from.Node, m.reply, reply)
		})
	case *scanRequest:
		lane := actor.Reads
		if m.scan.Long() || m.form != Rows {
			lane = actor.Scans
		}
		s.serveUnless(func() bool { return s.store.isBehindForScan(&m.scan, m.at) }, lane, func(time.Duration) {
			page, refusal := s.page(m)
			if size := page.Size(); size >= LeastRate {
				s.env.Send(from.Node, m.reply, &pageNotice{m.id, size})
			}
			s.env.Send(from.Node, m.reply, &scanReply{id: m.id, refusal: refusal, page: page})
		})
	case *patchRequest:
		s.store.servePatch(from.Node, m.from)
	case *patch:
		s.store.patches.add(m)
	case *copyRequest:
		s.store.serveCopy(from.Node, m)
	default:
		return false
	}
	return true
}

func (s *Server) page(m *scanRequest) (Page, Refusal) {
	switch {
	case m.form == Packed:
		return s.store.pack(&m.scan, m.at)
	case m.form == Outlined:
		return s.store.census(m.scan.Span.Table, m.scan.Buckets, m.at)
	case len(m.program) == 0:
		page, refusal := s.store.Scan(&m.scan, m.at)
		page.Rows = s.matching(page.Rows, m.filter)
		return page, refusal
	case s.Summarize == nil:
		return Page{}, NotHere
	}
	return s.store.summarize(m.scan.Span, Part{m.scan.Buckets, m.from}, m.at, s.Summarize(m.program))
}

// matching leaves out rows that do not match a filter.
func (s *Server) matching(rows []recent.Row, filter []byte) []recent.Row {
	if filter == nil || s.Compile == nil {
		return rows
	}
	var spent time.Duration
	match := s.Compile(filter, &spent)
	return slices.DeleteFunc(rows, func(r recent.Row) bool {
		return match != nil && spent < maxFilterWork && r.Value != nil && !match(r.Key, r.Value)
	})
}

// ServeAt runs a read in a lane once the frontier has reached a timestamp, or has been waited for long enough.
func (s *Server) ServeAt(at clock.Timestamp, lane actor.Lane, serve func(behind time.Duration)) {
	s.serveUnless(func() bool { return s.store.isBehind(at, 0, noTable) }, lane, serve)
}

func (s *Server) serveUnless(behind func() bool, lane actor.Lane, serve func(behind time.Duration)) {
	if behind() && len(s.parked) < maxParkedReads && !s.store.isStuckAtLink() {
		s.parked = append(s.parked, parkedRead{behind, s.env.Now(), lane, serve})
	} else {
		s.env.Background(lane, func() { serve(0) }, nil)
	}
}

// Flush serves the reads that the frontier has reached, and refuses those that have waited enough.
func (s *Server) Flush() {
	now := s.env.Now()
	s.parked = slices.DeleteFunc(s.parked, func(r parkedRead) bool {
		due := !r.behind() || now > r.since+maxParked
		if due {
			s.env.Background(r.lane, func() { r.serve(now - r.since) }, nil)
		}
		return due
	})
}
