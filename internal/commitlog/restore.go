package commitlog

import (
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/cluster"
)

// A node that has lost its disk fetches back the past logs that it held, newest first. Stores do not
// need that. But the change feed is read from these logs, and would otherwise be lost once each of
// their three holders had been replaced.

const (
	// These hold the fetching to 5 MB a second.
	restoreBytes = 512 << 10
	restoreEvery = 100 * time.Millisecond
	// A holder that has nothing to add does not answer. Each is asked this often before giving up.
	restoreTries   = 3
	restoreTimeout = time.Second
)

// restoring is how far that has come.
type restoring struct {
	// name is the log being fetched, if active, and tries the requests since the last answer.
	name   Name
	active bool
	tries  int
	// turn says which holder was last asked. It stays with one that answers.
	turn int
	due  time.Duration
	// settled are the logs that are whole here, or of which nobody has more.
	settled map[Name]bool
}

// restore asks for the next piece of history that this node should have and lacks.
func (l *Logs) restore(now time.Duration) {
	s, view := &l.restoring, l.board.View.Load()
	if now < s.due || !view.Self().Status.Ready {
		return
	}
	past, log, found := l.lacking()
	name := Name{past.Number, log}
	if r := l.replica(s.name); s.active && (!found || name != s.name) {
		if r != nil && r.writingSince != 0 {
			return
		} else if s.active = false; r != nil {
			r.files.retire()
		}
	}
	s.due = now + restoreTimeout
	if !found {
		return
	}
	if !s.active {
		s.name, s.active, s.tries, s.turn = name, true, 0, 0
	}
	others := slices.DeleteFunc(view.Nearest(past.Holders[log]), func(node cluster.NodeID) bool { return node == l.board.Self.Node })
	if s.tries >= restoreTries*len(others) {
		s.settled[name], s.due = true, now
		return
	}
	request := &tailRequest{name: name, first: BirthIndex + 1, bytes: restoreBytes}
	if r := l.replica(name); r != nil && r.files.closed() < past.Cut {
		request.first = r.files.next()
	}
	if s.tries > 0 {
		s.turn++
	}
	l.env.Send(others[s.turn%len(others)], actor.CommitLog, request)
	s.tries++
}

// lacking returns the newest past log that this node should hold, has not whole, and has room for.
func (l *Logs) lacking() (cluster.Past, cluster.LogID, bool) {
	// It stays well within the retention, or it would fetch what it has just trimmed.
	if l.size() > l.retention.Bytes*3/4 {
		return cluster.Past{}, 0, false
	}
	for _, past := range slices.Backward(l.epoch.Past) {
		if l.age(past.Cut) > l.retention.Age*3/4 {
			break
		}
		for id, holders := range past.Holders {
			name := Name{past.Number, cluster.LogID(id)}
			if past.Cut == past.Start || l.restoring.settled[name] || !slices.Contains(holders, l.board.Self.Node) {
				continue
			}
			// A node that was empty at the seal has got only the log's end.
			if r := l.replica(name); r == nil || r.files.closed() < past.Cut ||
				r.files.after > past.Start && l.age(r.files.after) < l.retention.Age*3/4 {
				return past, name.Log, true
			}
			l.restoring.settled[name] = true
		}
	}
	return cluster.Past{}, 0, false
}

// takeRestored writes a piece of the log that is being fetched.
func (l *Logs) takeRestored(m *tail) {
	s := &l.restoring
	r := l.replica(m.name)
	if r == nil {
		r = l.add(m.name, m.first, m.after)
	}
	if cut, _ := l.epoch.CutOf(m.name.Epoch); m.first < r.files.first && r.writingSince == 0 {
		s.tries = 0
		// The end that is here makes way for the whole, once no store can need it.
		if l.board.View.Load().Flushed() >= cut {
			r.files.restartAt(m.first, m.after)
		}
	}
	if r.writingSince == 0 && m.first == r.files.next() && len(m.entries) > 0 {
		r.write(m.entries, func() { s.tries, s.due = 0, l.env.Now()+restoreEvery })
	}
}
