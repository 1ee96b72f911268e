package notify

import (
	"context"
	"math"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
	"tidewater/internal/txn"
)

// Listener is one connection's channels, and what has come on them. Its methods are for one goroutine.
type Listener struct {
	hub  *Hub
	db   txn.Database
	role string
	wake func()
	fail func(error)

	// since has, for each channel, the timestamp after which its commits count.
	since  map[Channel]clock.Timestamp
	queue  []*message
	queued int
}

// NewListener returns a listener with no channels. wake says that it has something to take, and fail that it has
// missed something, and gets no more. They are called on any goroutine, and must not block.
func (h *Hub) NewListener(db txn.Database, role string, wake func(), fail func(error)) *Listener {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.listeners) == 0 {
		_, frontier := db.Written(keys.NotificationTable)
		h.advance(frontier)
	}
	if !h.polling {
		h.polling = true
		go h.poll(db)
	}
	l := &Listener{hub: h, db: db, role: role, wake: wake, fail: fail, since: map[Channel]clock.Timestamp{}}
	h.listeners[l] = true
	return l
}

// Listen adds a channel. The listener gets every notification that commits after Listen returns, and none that
// committed before it was called, which takes a fresh snapshot.
func (l *Listener) Listen(ctx context.Context, c Channel) error {
	if isNew, err := l.subscribe(c); !isNew {
		return err
	}
	session := l.db.NewSession()
	defer session.Close()
	tx, err := session.Begin(ctx, txn.Options{ReadOnly: true})
	if err != nil {
		l.Keep(func(other Channel) bool { return other != c })
		return err
	}
	tx.Rollback()
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	if _, still := l.since[c]; still {
		l.since[c] = session.Last().Start
	}
	return nil
}

func (l *Listener) subscribe(c Channel) (isNew bool, err error) {
	h := l.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	switch _, has := l.since[c]; {
	case has || !h.listeners[l]:
		return false, nil
	case len(l.since) >= maxChannels:
		return false, pgerr.New(pgerr.LimitExceeded, "a connection may listen on %d channels", maxChannels)
	case h.subscriptions.Take(l.role, 1) != quota.Granted:
		return false, pgerr.New(pgerr.Overloaded, "role %q has its share of the %d channels on which this node's connections may listen", l.role, h.subscriptions.Limit())
	case h.channels[c] == nil:
		h.channels[c] = map[*Listener]bool{}
	}
	h.channels[c][l], l.since[c] = true, math.MaxInt64
	return true, nil
}

// Keep drops all channels but those that are wanted, with what has come on them.
func (l *Listener) Keep(wanted func(Channel) bool) {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	for c := range l.since {
		if !wanted(c) {
			l.unsubscribe(c)
		}
	}
}

func (l *Listener) unsubscribe(c Channel) {
	h := l.hub
	delete(l.since, c)
	h.subscriptions.Return(l.role, 1)
	if delete(h.channels[c], l); len(h.channels[c]) == 0 {
		delete(h.channels, c)
	}
}

// CatchUp fetches what has committed up to a timestamp, unless the cluster keeps it waiting.
func (l *Listener) CatchUp(ctx context.Context, through clock.Timestamp) {
	const patience = 500 * time.Millisecond
	if written, frontier := l.db.Written(keys.NotificationTable); frontier >= through && written <= l.hub.reached() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, frontier := l.db.Written(keys.NotificationTable); frontier < through && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
		_, frontier = l.db.Written(keys.NotificationTable)
	}
	l.hub.catchUp(ctx, l.db)
}

// Take returns the oldest notification that has come. It takes one at a time, so that the rest still count
// against the hub's memory while a client is slow to read.
func (l *Listener) Take() *Notification {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	for len(l.queue) > 0 {
		m := l.pop()
		if since, listens := l.since[m.Channel]; listens && m.at > since {
			return &m.Notification
		}
	}
	return nil
}

func (l *Listener) pop() *message {
	m := l.queue[0]
	if l.queue[0], l.queue = nil, l.queue[1:]; len(l.queue) == 0 {
		l.queue = nil
	}
	l.queued -= m.size()
	l.hub.queued -= placeOverhead
	if m.waiting--; m.waiting == 0 {
		l.hub.queued -= m.size()
	}
	return m
}

// Close ends the listener.
func (l *Listener) Close() {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	l.end()
}

func (l *Listener) end() {
	for c := range l.since {
		l.unsubscribe(c)
	}
	for len(l.queue) > 0 {
		l.pop()
	}
	delete(l.hub.listeners, l)
}
