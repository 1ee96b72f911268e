package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/staged"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// A lone adjudicator that succeeds another begins with the end of that one's log. So it can check the requests
// that were on their way, and knows which of them have committed. Gateways carry those over as they are,
// in place of waiting for the cut and starting them again. And a gateway that hears nothing from the log
// sends them ahead to the standby, so that they are there before the council has decided.

func init() { transport.Register[Ahead](43, transport.Normal) }

const (
	// maxAheadBytes bounds what a standby keeps. Whatever it drops is carried over later.
	maxAheadBytes = 64 << 20
	// A small write takes about usualWriteBytes of a log.
	usualWriteBytes = 48
)

// Ahead has copies of requests that a gateway has submitted in an epoch. They count only if the receiver is
// the lone adjudicator of the very next one, and the cut is not above Until.
type Ahead struct {
	Epoch cluster.EpochNumber
	Until clock.Timestamp
	// Requests are encoded in Format, one after another. The next epoch may have a later one. Round, if not 0, is as in an AskFloor.
	Format   wire.Format
	Requests []byte
	Round    uint64
	// Calls are written by a CallEncoder of their own. They count as Carried.
	Calls []byte
	// Sent is where the gateway's frontier was when it submitted the first, or would have been. A frontier trails by the time that answers take to get
	// there. So of all gateways' requests, those with the lowest would keep their clients waiting longest, and they go first.
	Sent clock.Timestamp
	// AnswerKey is the gateway's. It is zero before format 12.
	AnswerKey commitlog.AnswerKey
}

func (m *Ahead) size() int { return len(m.Requests) + len(m.Calls) }

// Fields implements wire.Value.
func (m *Ahead) Fields(c *wire.Codec) {
	wire.Int(c, &m.Epoch)
	wire.Fixed(c, &m.Until)
	wire.Int(c, &m.Format)
	wire.Bytes(c, &m.Requests)
	wire.Int(c, &m.Round)
	wire.Bytes(c, &m.Calls)
	if wire.Fixed(c, &m.Sent); c.Since(wire.Format12) {
		m.AnswerKey.Fields(c)
	}
}

// Carry writes a request of the last epoch to the stream to this one's adjudicator.
func Carry(s *transport.Stream, r *Request) { write(s, carriedRecord, r) }

// standby is what is kept for a term that has yet to begin.
type standby struct {
	// next is an epoch that names this process, and waits for its commitlog.Tail. That may also come first.
	next   *cluster.Epoch
	legacy *legacy
	// ahead are oldest first, and aheadBytes is their size.
	ahead      []sentAhead
	aheadBytes int
}

type sentAhead struct {
	from cluster.Process
	*Ahead
}

// legacy is the end of a log, and what a term makes of it. That takes a tenth of the time in which the log was written. So it is
// done as soon as a cut is proposed, while the council agrees.
type legacy struct {
	*commitlog.Tail
	// history is nil if the entries are malformed.
	history *conflict.History
	known   requestSet
}

// precedes reports whether it is that of an epoch. The council may have decided on another cut than this node proposed. l may be nil.
func (l *legacy) precedes(number cluster.EpochNumber, cut clock.Timestamp) bool {
	return l != nil && l.Epoch == number && l.Cut == cut
}

// inheritance is what a term knows of the requests of the last epoch.
type inheritance struct {
	// after is the timestamp above which it has all of that epoch's commits.
	after clock.Timestamp
	// known are the requests among those, and all that have been carried over since.
	known requestSet
}

type requestID struct {
	gateway cluster.Boot
	id      uint64
}

// requestSet has a bit for each request. A gateway numbers its requests in order, so the set of a backlog stays in the processor's cache.
type requestSet map[requestRun]uint64

// requestRun names 64 requests of a gateway.
type requestRun struct {
	gateway cluster.Boot
	number  uint64
}

// add reports whether the request is new.
func (s requestSet) add(gateway cluster.Boot, id uint64) bool {
	run, bit := requestRun{gateway, id / 64}, uint64(1)<<(id%64)
	had := s[run]
	s[run] = had | bit
	return had&bit == 0
}

// learn begins a new epoch, as soon as all that its term begins with is there.
func (a *Adjudicator) learn(epoch *cluster.Epoch) {
	a.next = epoch
	if epoch.Succeeds(a.board.Self) && !a.legacy.precedes(epoch.Number, epoch.Start) {
		a.term = nil
		return
	}
	legacy, ahead, table := a.legacy, a.ahead, a.board.Warmth.Load().State
	if legacy != nil && legacy.Epoch <= epoch.Number {
		a.legacy = nil
	}
	a.next, a.ahead, a.aheadBytes = nil, nil, 0
	a.enter(epoch)
	if epoch.Succeeds(a.board.Self) {
		a.term.inherit(legacy)
		a.term.takeOverRows(legacy.Tail)
	} else if a.term != nil {
		a.term.takeOverRows(nil)
	}
	if a.term != nil {
		a.term.openValve(table)
	}
	for _, m := range ahead {
		a.takeAhead(m.from, m.Ahead)
	}
	a.early.Replay(a)
}

func (a *Adjudicator) takeTail(tail *commitlog.Tail) {
	if tail.Epoch <= a.number || a.legacy.precedes(tail.Epoch, tail.Cut) {
		return
	}
	if a.legacy = readTail(tail, a.env.Now()); a.next != nil {
		a.learn(a.next)
	}
}

// inherit begins the term's history with the end of the last log.
func (t *term) inherit(l *legacy) {
	if l.history != nil {
		t.history, t.inherited = l.history, inheritance{l.After, l.known}
	}
}

func readTail(tail *commitlog.Tail, now time.Duration) *legacy {
	history, known := conflict.NewHistory(tail.After, now), requestSet{}
	bytes := 0
	for _, entry := range tail.Entries {
		bytes += len(entry)
	}
	history.Reserve(bytes/usualWriteBytes, bytes)
	var commits []commitlog.Commit
	for _, entry := range tail.Entries {
		var err error
		if commits, err = commitlog.DecodeCommits(commits[:0], entry.Commits()); err != nil {
			return &legacy{Tail: tail}
		}
		for i := range commits {
			c := &commits[i]
			if c.Timestamp > tail.Cut {
				break
			}
			known.add(c.Origin, c.Request)
			for _, w := range c.Writes {
				history.Add(w, c.Timestamp)
			}
			if staged.RoleOf(c.Writes) == staged.Links {
				history = conflict.NewHistory(c.Timestamp, now) // The tail may lack its pieces.
			}
		}
	}
	return &legacy{tail, history, known}
}

func (a *Adjudicator) takeAhead(from cluster.Process, m *Ahead) {
	if m.Epoch >= a.number {
		a.keepAhead(from, m)
		return
	}
	t := a.term
	if t == nil || m.Epoch+1 != a.number || !t.epoch.Succeeds(a.board.Self) || t.epoch.Start > m.Until {
		return
	}
	t.gateway(from) // Its gateway must hear of the valve before the backlog has been read.
	if t.backlog.addAhead(sentAhead{from, m}); m.Round != 0 {
		a.answerFloor(from, &AskFloor{Epoch: a.number, Round: m.Round, Urgent: true})
	}
}

func (t *term) readSentAhead(m sentAhead) {
	gateway := t.gateway(m.from)
	if m.AnswerKey != (commitlog.AnswerKey{}) {
		t.answerKeys.learn(m.from.Boot, m.AnswerKey)
	}
	for c := m.Format.Decoder(m.Requests); c.More(); t.advanceAll() {
		t.backlog.read++
		t.readRequest(gateway, &c, (*term).admitCarried)
	}
	var known templates
	t.readRecords(m.Calls, func(kind record, c *wire.Codec) {
		t.backlog.read++
		c.Use(m.Format)
		if c.Require(kind == callRecord || kind == templateRecord); kind == callRecord {
			t.receiveCall(gateway, &known, c, true)
		} else {
			t.receiveTemplate(&known, c)
		}
	})
}

// keepAhead keeps a message for the next epoch, and drops those of alarms that have proved false.
func (a *Adjudicator) keepAhead(from cluster.Process, m *Ahead) {
	frontier := a.board.Store.Load().Frontier
	a.ahead = slices.DeleteFunc(a.ahead, func(old sentAhead) bool {
		if old.Until < frontier {
			a.aheadBytes -= old.size()
		}
		return old.Until < frontier
	})
	if a.aheadBytes+m.size() <= maxAheadBytes {
		a.ahead, a.aheadBytes = append(a.ahead, sentAhead{from, m}), a.aheadBytes+m.size()
	}
}

func (t *term) admitCarried(gateway *transport.Stream, r *Request) {
	if t.carries(gateway, r.ID, r.Checked) {
		t.admit(gateway, r)
	}
}

// carries reports whether to take in a request or a call of the last epoch, which can have committed there only above a timestamp.
// It is not to if it has, or if it has come before [R6].
func (t *term) carries(gateway *transport.Stream, request uint64, above clock.Timestamp) bool {
	if !t.inherited.known.add(gateway.Peer().Boot, request) {
		return false
	}
	if above < t.inherited.after {
		// It may have committed before what is known here. Its gateway will have seen that by the cut.
		write(gateway, verdictRecord, &Verdict{ID: request, Ruling: TooOld, Floor: t.epoch.Start})
		return false
	}
	t.Counters.Carried.Add(1)
	return true
}
