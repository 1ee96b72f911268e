package session

import (
	"maps"
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/notify"
)

// listening is a connection's part in LISTEN and NOTIFY.
type listening struct {
	// listener is nil unless the connection has channels. It has those that the present transaction has asked
	// for as well, so that it misses nothing, but nothing is delivered before the transaction ends.
	listener *notify.Listener
	// channels are the committed ones.
	channels map[string]bool
	// changed says that the present transaction has tried to change them.
	changed bool
}

// channelChange is a LISTEN or an UNLISTEN that waits for its transaction to commit. A name of "" is all channels.
type channelChange struct {
	name    string
	listens bool
	// count includes the changes before this one.
	count int
}

const maxChannelChanges = 1 << 15

// changeChannels is LISTEN and UNLISTEN.
func (s *Session) changeChannels(name string, listens bool) error {
	l, change := &s.listening, channelChange{name, listens, 1}
	if s.channelChanges != nil {
		change.count += s.channelChanges.Head.count
	}
	if change.count > maxChannelChanges {
		return pgerr.New(pgerr.LimitExceeded, "a transaction may have %d LISTEN and UNLISTEN statements", maxChannelChanges)
	}
	l.changed = true
	if listens {
		if l.listener == nil {
			l.listener, l.channels = s.engine.hub.NewListener(s.db, s.User(), s.wake, s.terminate), map[string]bool{}
		}
		if err := l.listener.Listen(s.ctx, notify.Channel{Database: s.defaults.identity.scope.Database, Name: name}); err != nil {
			return err
		}
	}
	s.channelChanges = &exec.List[channelChange]{Head: change, Tail: s.channelChanges}
	return nil
}

// settleChannels ends a transaction that has tried to change the channels.
func (s *Session) settleChannels(committed bool) {
	l := &s.listening
	if l.changed = false; l.listener == nil {
		return
	}
	for _, change := range s.channelChanges.Reversed() {
		switch {
		case !committed:
		case change.listens:
			l.channels[change.name] = true
		case change.name == "":
			clear(l.channels)
		default:
			delete(l.channels, change.name)
		}
	}
	if l.listener.Keep(func(c notify.Channel) bool { return l.channels[c.Name] }); len(l.channels) == 0 {
		s.stopListening()
	}
}

func (s *Session) stopListening() {
	if l := s.listening.listener; l != nil {
		l.Close()
	}
	s.listening = listening{}
}

// deliverNotifications sends those that have come, if the connection is between transactions.
func (s *Session) deliverNotifications() {
	l := s.listening.listener
	if l == nil || !s.Idle() {
		return
	}
	// They are taken first, so that the catalog that is checked is no older than any of them.
	var due []*notify.Notification
	for n := l.Take(); n != nil; n = l.Take() {
		due = append(due, n)
	}
	if len(due) == 0 {
		return
	}
	if err := s.checkLogin(); err != nil {
		s.terminate(err)
		return
	}
	for _, n := range due {
		s.out.Notification(n)
	}
}

// Channels implements engine.Env.
func (r *runner) Channels() []string {
	if r.session == nil {
		r.needsGateway = true
		return nil
	}
	return slices.Sorted(maps.Keys(r.session.listening.channels))
}

// ProcessID implements engine.Env. Once a connection has asked for it, its programs carry it.
func (r *runner) ProcessID() uint32 {
	if r.session != nil {
		r.session.showsProcess, r.session.usedProcess = true, true
		return r.session.process
	}
	r.needsGateway = r.needsGateway || !r.program.sender.known
	return r.program.sender.process
}
