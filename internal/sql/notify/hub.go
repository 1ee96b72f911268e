package notify

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
	"tidewater/internal/txn"
)

const (
	pollEvery = 5 * time.Millisecond
	// maxChannels bounds the channels of a connection, and maxSubscriptions those of a node's together.
	maxChannels, maxSubscriptions = 1 << 14, 1 << 20
	// These estimate the memory of a notification apart from its text, and of its place in a queue.
	messageOverhead, placeOverhead = 96, 16
)

// maxQueued bounds the memory of what a node's listeners have yet to take. It is a variable for tests.
var maxQueued = 256 << 20

var (
	errBehind = pgerr.New(pgerr.LimitExceeded,
		"terminating connection because it has left too many notifications unread, or has stayed in a transaction while they came")
	errMissed = pgerr.New("57P01", "terminating connection because its node was out of touch for so long that it has missed notifications")
)

// Hub serves a node's listeners. It is safe for concurrent use.
type Hub struct {
	// turn is held by whoever reads the log, and moves cursor, up to which all has been queued.
	turn   chan struct{}
	cursor atomic.Int64

	// subscriptions shares maxSubscriptions among roles.
	subscriptions *quota.Pool

	// mu guards the rest, and the listeners.
	mu        sync.Mutex
	listeners map[*Listener]bool
	channels  map[Channel]map[*Listener]bool
	queued    int
	polling   bool
}

// NewHub returns a hub without listeners, which costs nothing.
func NewHub() *Hub {
	return &Hub{
		turn: make(chan struct{}, 1), subscriptions: quota.NewPool(maxSubscriptions),
		listeners: map[*Listener]bool{}, channels: map[Channel]map[*Listener]bool{},
	}
}

// message is a notification that some listeners have yet to take.
type message struct {
	Notification
	at      clock.Timestamp
	waiting int
}

func (m *message) size() int { return messageOverhead + len(m.Name) + len(m.Payload) }

// poll runs for as long as there are listeners.
func (h *Hub) poll(db txn.Database) {
	for range time.Tick(pollEvery) {
		h.mu.Lock()
		polling := len(h.listeners) > 0
		h.polling = polling
		h.mu.Unlock()
		if !polling {
			return
		}
		h.catchUp(context.Background(), db)
	}
}

// catchUp queues the notifications up to the node's frontier. If it cannot, a later call will.
func (h *Hub) catchUp(ctx context.Context, db txn.Database) {
	written, frontier := db.Written(keys.NotificationTable)
	if written <= h.reached() {
		h.advance(frontier)
		return
	}
	select {
	case h.turn <- struct{}{}:
		defer func() { <-h.turn }()
	case <-ctx.Done():
		return
	}
	for h.reached() < min(written, frontier) {
		commits, through, err := db.Notifications(ctx, h.reached())
		if err != nil && pgerr.From(err).Code == pgerr.SnapshotTooOld {
			h.failAll()
			through = frontier
		} else if err != nil {
			return
		}
		h.distribute(commits)
		h.advance(through)
	}
}

func (h *Hub) reached() clock.Timestamp { return clock.Timestamp(h.cursor.Load()) }

func (h *Hub) advance(to clock.Timestamp) {
	for at := h.cursor.Load(); at < int64(to) && !h.cursor.CompareAndSwap(at, int64(to)); at = h.cursor.Load() {
	}
}

func (h *Hub) distribute(commits []txn.Commit) {
	for _, c := range commits {
		for _, w := range c.Writes {
			if n, err := decode(w.Key); err == nil {
				h.enqueue(&message{Notification: n, at: c.Timestamp})
			}
		}
	}
}

func (h *Hub) enqueue(m *message) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for l := range h.channels[m.Channel] {
		if l.queue = append(l.queue, m); len(l.queue) == 1 {
			l.wake()
		}
		l.queued += m.size()
		m.waiting++
	}
	if m.waiting > 0 {
		h.queued += m.size() + m.waiting*placeOverhead
	}
	for h.queued > maxQueued {
		var worst *Listener
		for l := range h.listeners {
			if worst == nil || l.queued > worst.queued {
				worst = l
			}
		}
		worst.end()
		worst.fail(errBehind)
	}
}

func (h *Hub) failAll() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for l := range h.listeners {
		l.end()
		l.fail(errMissed)
	}
}
