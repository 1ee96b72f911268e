// Package verify compares the copies of every row, and has those that a clear majority contradicts rebuilt [R13].
//
// Checksums show that a file is as it was written, not that the right thing was written. So one node asks all stores
// that hold a range for a digest of its first rows as of one timestamp. Only where those differ are the rows listed, and
// voted on. Tables of rows are held against their nearest stores, and what differs there goes to the same vote.
// journal/comparing-copies.md has the reasons.
package verify

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
)

const (
	// A Request is served by passesAtOnce passes, each with its share of the buckets.
	passesAtOnce = 8
	logEvery     = time.Second
	// maxVerdicts bounds those that are being repeated.
	maxVerdicts = 64
)

// Counters count what the comparisons that this node has led have done since it started.
type Counters struct{ Rows, Differences atomic.Uint64 }

// Verifier is a part of the frontier's core. It leads comparisons, and answers for the node's store in those of others.
type Verifier struct {
	env    actor.Env
	board  *cluster.Board
	store  *store.Store
	server *store.Server
	pace   Pace

	lastID   uint64
	calls    []*call
	verdicts []verdict
	logging  actor.Every
	background
	proving proving

	Counters Counters
}

// New returns a verifier for a store that has just been opened. It does nothing in the background until it is given a pace.
func New(env actor.Env, board *cluster.Board, s *store.Store, server *store.Server) *Verifier {
	v := &Verifier{env: env, board: board, store: s, server: server, pace: Pace{PageBytes: Usual.PageBytes}, lastID: uint64(board.Self.Boot)}
	if !s.LoadProgress(&v.progress) {
		v.progress = progress{position: position{rows: everything}}
	}
	v.publish()
	return v
}

var everything = store.RangeOfBuckets(0, keys.Buckets-1)

// nextID counts from the process's boot, so that a reply to an earlier process matches nothing.
func (v *Verifier) nextID() uint64 {
	v.lastID++
	return v.lastID
}

// Request is posted to the frontier's core to have everything compared now.
type Request struct {
	// At is the timestamp as of which stores are compared. The caller keeps it pinned.
	At clock.Timestamp
	// Abandoned may be set by any goroutine. Done is then not called.
	Abandoned atomic.Bool
	// Done is called as part of the core.
	Done func(*Report)
}

// Handle reports whether the message was for the verifier.
func (v *Verifier) Handle(from cluster.Process, message any) bool {
	switch m := message.(type) {
	case *Request:
		v.serve(m)
	case *sumRequest:
		// A bucket that the store lacks now may have been copied by the time of the read.
		unproven := v.store.Unproven().Union(keys.All.Without(v.readable()))
		v.server.ServeAt(m.at, actor.Scans, func(time.Duration) { v.env.Send(from.Node, actor.Frontier, v.sum(m, unproven)) })
	case *sumReply:
		v.answered(m.id, answer{from: from, sums: m})
	case *MemoryChecked:
		v.answered(m.ID, answer{from: from, memory: m})
	case *Outvoted:
		if m.Boot == v.board.Self.Boot {
			v.store.Quarantine(m.Ranges, m.At)
		}
	case *progress:
		v.hear(from.Node, m)
	default:
		return false
	}
	return true
}

// Flush does what is due. It must be called after Handle, and several times a second.
func (v *Verifier) Flush(view *cluster.View, now time.Duration) {
	v.tendBackground(view, now)
	v.tendProving(view, now)
	v.tendCalls(view, now)
	for i := range v.verdicts {
		if r := &v.verdicts[i]; r.sending.Due(now, askEvery) {
			r.sent++
			v.env.Send(r.to, r.part, r.message)
		}
	}
	v.verdicts = slices.DeleteFunc(v.verdicts, func(r verdict) bool { return r.sent == maxAsks })
}

// verdict is sent several times, since any message may be lost, and a repeated one changes nothing.
type verdict struct {
	to      cluster.NodeID
	part    actor.Part
	message *Outvoted
	sending actor.Every
	sent    int
}

func (v *Verifier) tell(to cluster.NodeID, part actor.Part, m *Outvoted) {
	if len(v.verdicts) < maxVerdicts {
		v.verdicts = append(v.verdicts, verdict{to: to, part: part, message: m})
	} else {
		v.env.Send(to, part, m)
	}
}

// serve compares the stores, and then the tables of rows.
func (v *Verifier) serve(r *Request) {
	const share = keys.Buckets / passesAtOnce
	report := new(Report)
	var stores, memories []position
	for first := 0; first < keys.Buckets; first += share {
		stores = append(stores, position{rows: store.RangeOfBuckets(keys.Bucket(first), keys.Bucket(first+share-1))})
	}
	v.runAll(r, report, stores, func() {
		for _, node := range keepers(v.board.View.Load().Epoch) {
			for i := range passesAtOnce {
				memories = append(memories, position{memories: []cluster.NodeID{node}, place: Place{Share: i, Shares: passesAtOnce}})
			}
		}
		v.runAll(r, report, memories, func() {
			v.credit(report, r.At)
			r.Done(report)
		})
	})
}

// runAll runs a pass from each position, side by side and with no pauses.
func (v *Verifier) runAll(r *Request, report *Report, positions []position, done func()) {
	left := len(positions)
	if left == 0 {
		done()
	}
	for _, from := range positions {
		p := &pass{Verifier: v, position: from, at: r.At, report: report}
		var next func()
		next = func() {
			if r.Abandoned.Load() {
				return
			}
			if !p.finished() {
				p.step(next)
			} else if left--; left == 0 {
				done()
			}
		}
		next()
	}
}
