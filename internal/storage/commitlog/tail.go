package commitlog

import (
	"slices"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

const (
	tailBytes = 32 << 20
)

func init() {
	transport.Register[AskTail](38, transport.Urgent)
	transport.Register[Tail](39, transport.Normal)
}

// Tail is the end of a log whose epoch is over. It has every commit of the log above After, up to the cut and
// perhaps beyond. It is empty, with After at the cut, if the node lacks that end.
type Tail struct {
	Name    Name
	After   clock.Timestamp
	Entries []Entry
}

// AskTail asks another node for a Tail.
type AskTail struct {
	Name Name
	Cut  clock.Timestamp
}

// Watch is posted by an adjudicator that expects to inherit a log. It is then posted the Tail in pieces, as those are synced.
type Watch AskTail

// Watched is such a piece. It has an entry at least.
type Watched struct {
	Tail
	Cut clock.Timestamp
}

// watching is the last Watch, and how far it has been answered.
type watching struct {
	Watch
	sent clock.Timestamp
}

func (l *Logs) postWatched() {
	w := &l.watching
	if w.sent >= w.Cut {
		return
	}
	r := l.replica(w.Name)
	if r == nil || r.voter == nil {
		*w = watching{}
		return
	}
	piece := &Watched{Tail{Name: w.Name}, w.Cut}
	if through := min(r.synced(), w.Cut); through > max(w.sent, r.head().after) {
		piece.fill(r.head(), max(w.sent, w.Cut.Add(-tailAge)), through)
		w.sent = through
	}
	if len(piece.Entries) > 0 {
		l.env.Post(actor.Adjudicator, piece)
	}
}

type askedTail struct {
	AskTail
	by cluster.NodeID
}

// askForTails has this node's adjudicator given the end of each of the last epoch's logs, if it awaits those.
func (l *Logs) askForTails(epoch *cluster.Epoch) {
	if !epoch.Inherits() || !epoch.Adjudicates(l.board.Self) {
		return
	}
	for id := range epoch.Last().Holders {
		l.askedTails = append(l.askedTails, askedTail{AskTail{Name{epoch.Number - 1, cluster.LogID(id)}, epoch.Start}, l.board.Self.Node})
	}
}

// answerTails answers for each log, unless this node still votes on it and is about to get the rest.
func (l *Logs) answerTails() {
	l.askedTails = slices.DeleteFunc(l.askedTails, func(m askedTail) bool {
		if r := l.replica(m.Name); r != nil && r.voter != nil && r.synced() < m.Cut {
			return false
		}
		if m.by == l.board.Self.Node {
			l.env.Post(actor.Adjudicator, l.tail(m.Name, m.Cut))
		} else {
			l.env.Send(m.by, actor.Adjudicator, l.tail(m.Name, m.Cut))
		}
		return true
	})
}

func (l *Logs) tail(name Name, cut clock.Timestamp) *Tail {
	tail := &Tail{Name: name, After: cut}
	if r := l.replica(name); r != nil && r.head().after < cut && cut <= r.synced() {
		tail.fill(r.head(), cut.Add(-tailAge), cut)
	}
	return tail
}

// fill gives it the entries that have the commits in (after, through], as far as the run reaches back.
func (t *Tail) fill(from *run, after, through clock.Timestamp) {
	first, end := from.indexAfter(after), from.indexAfter(through-1)+1
	if first >= end || from.exceeds(first, end, tailBytes) {
		return
	}
	var entries []Entry
	for next := first; next < end; next = first + uint64(len(entries)) {
		more := from.read(next, end, tailBytes)
		if len(more) == 0 {
			return
		}
		entries = append(entries, more...)
	}
	t.After, t.Entries = from.closedBefore(first), entries
}

// Fields implements wire.Value.
func (t *Tail) Fields(c *wire.Codec) {
	t.Name.Fields(c)
	wire.Fixed(c, &t.After)
	wire.Each(c, &t.Entries, func(c *wire.Codec, entry *Entry) {
		wire.Bytes(c, entry)
		c.Require(len(*entry) >= len(NewEntry(0)))
	})
}

// Fields implements wire.Value.
func (m *AskTail) Fields(c *wire.Codec) {
	m.Name.Fields(c)
	wire.Fixed(c, &m.Cut)
}
