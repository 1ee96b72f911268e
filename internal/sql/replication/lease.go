package replication

import (
	"context"
	"regexp"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

const (
	// A lease is renewed every renewEvery, and as often as every confirmEvery while its reader confirms.
	renewEvery, confirmEvery = time.Second, 100 * time.Millisecond
	// releaseTime bounds how long the end of a connection waits to free a slot, which otherwise lapses.
	releaseTime = 2 * time.Second
)

// Client is a replication connection, as far as slots are concerned.
type Client struct {
	DB                txn.Database
	Database, Process uint32
}

// transact commits some work, unless that raises an error. Such an error counts only if its snapshot was fresh.
func (c *Client) transact(ctx context.Context, work func(txn.Tx)) error {
	session := c.DB.NewSession()
	defer session.Close()
	var refusal error
	_, err := session.Run(ctx, txn.Options{Upkeep: true}, nil, func(tx txn.Tx) ([]byte, bool, error) {
		watched := &Watched{Tx: tx}
		refusal = fail.Try(func() { work(watched) })
		return nil, refusal == nil, watched.Err
	})
	if err != nil {
		return err
	}
	return refusal
}

// Lease is a connection's hold on a slot. It stores what its reader has confirmed, in the background.
type Lease struct {
	client *Client
	// Slot is as it was when the lease began.
	Slot      Slot
	confirmed atomic.Uint64
	lost      atomic.Pointer[pgerr.Error]
	news      chan struct{}
	stop      context.CancelFunc
	stopped   chan struct{}
	// writes counts the beginnings and the ends of the stream's writes, and so is odd during one. writeTimeout, unless 0, bounds one.
	writes       atomic.Uint64
	writeTimeout atomic.Int64
}

func (c *Client) newHolder() uint64 { return c.DB.Env().Random() | 1 }

// Create makes a slot. A temporary one is held from the start, by the lease that is returned.
func (c *Client) Create(ctx context.Context, wanted Slot, plugin string) (made Slot, _ *Lease, err error) {
	if wanted.Database = c.Database; wanted.Temporary {
		wanted.Holder, wanted.Process = c.newHolder(), c.Process
	}
	err = c.transact(ctx, func(tx txn.Tx) {
		made = wanted
		made.Create(tx, plugin)
	})
	if err != nil || !made.Temporary {
		return made, nil, err
	}
	return made, c.keep(made), nil
}

// Hold takes a slot.
func (c *Client) Hold(ctx context.Context, name string) (*Lease, error) {
	return c.take(ctx, name, false, func(s *Slot) {
		s.RequireIn(c.Database)
		s.Temporary = s.Temporary && !DroppedLate(name) // Its reader has missed the drop, and will ask again.
	})
}

func (c *Client) take(ctx context.Context, name string, patient bool, prepare func(*Slot)) (*Lease, error) {
	var held Slot
	holder := c.newHolder()
	err := c.whenIdle(ctx, name, patient, func(tx txn.Tx, s *Slot) {
		prepare(s)
		s.Holder, s.Process, s.Renewed = holder, c.Process, tx.Snapshot()
		s.Advance(tx, 0)
		held = *s
	})
	if err != nil {
		return nil, err
	}
	return c.keep(held), nil
}

// Drop removes a slot. If wait is set, it does so when the slot's holder has done.
func (c *Client) Drop(ctx context.Context, name string, wait bool) error {
	return c.whenIdle(ctx, name, wait, func(tx txn.Tx, s *Slot) { s.Drop(tx) })
}

// syncSlot matches the name of the slot with which a PostgreSQL subscriber first copies a table.
var syncSlot = regexp.MustCompile(`^pg_\d+_sync_\d+_\d+$`)

// DroppedLate reports whether a slot must outlast the answer to its drop. If PostgreSQL 15 does not get that answer, it asks for the slot for ever.
func DroppedLate(name string) bool { return syncSlot.MatchString(name) }

// Doom is a Drop that only makes the slot temporary. It goes with the lease, or becomes an orphan if this node fails.
func (c *Client) Doom(ctx context.Context, name string, wait bool) (*Lease, error) {
	return c.take(ctx, name, wait, func(s *Slot) { s.Temporary = true })
}

// whenIdle changes a slot that nobody holds. Unless it is patient, it gives up when a holder has shown that it is alive.
// So a reader whose node has failed gets its slot back at the first try.
func (c *Client) whenIdle(ctx context.Context, name string, patient bool, change func(txn.Tx, *Slot)) error {
	began := c.DB.Now()
	for {
		var renewed clock.Timestamp
		err := c.transact(ctx, func(tx txn.Tx) {
			renewed = Find(tx, name).Renewed
			change(tx, FindIdle(tx, name))
		})
		if err == nil || pgerr.From(err).Code != inUse || !patient && renewed.Sub(began) > renewEvery {
			return err
		}
		if !pause(ctx, nil, 2*confirmEvery) {
			return context.Cause(ctx)
		}
	}
}

// pause waits for a time or for news, and reports whether ctx still goes on.
func pause(ctx context.Context, news <-chan struct{}, length time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-news:
	case <-time.After(length):
	}
	return ctx.Err() == nil
}

func (c *Client) keep(s Slot) *Lease {
	ctx, stop := context.WithCancel(context.Background())
	l := &Lease{client: c, Slot: s, news: make(chan struct{}, 1), stop: stop, stopped: make(chan struct{})}
	l.confirmed.Store(uint64(s.Confirmed))
	go func() {
		defer close(l.stopped)
		writes, since := uint64(0), time.Now()
		for l.Err() == nil && pause(ctx, nil, confirmEvery) && pause(ctx, l.news, renewEvery-confirmEvery) {
			if n := l.writes.Load(); n != writes || n%2 == 0 {
				writes, since = n, time.Now()
			} else if timeout := time.Duration(l.writeTimeout.Load()); timeout > 0 && time.Since(since) > timeout {
				l.lost.Store(ErrSilent) // The reader has stopped reading, and may be waiting for its slot at another node.
				l.free()
				return
			}
			l.update(func(tx txn.Tx, s *Slot) { s.Advance(tx, l.Confirmed()) })
		}
	}()
	return l
}

// update changes the slot if the lease still has it. After any other failure the next renewal tries again.
func (l *Lease) update(change func(txn.Tx, *Slot)) {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTime)
	defer cancel()
	err := l.client.transact(ctx, func(tx txn.Tx) {
		s := read(tx, l.Slot.Name)
		if s == nil || s.Holder != l.Slot.Holder {
			fail.With(inUse, "replication slot %q was taken or dropped while this node was out of touch", l.Slot.Name)
		}
		s.Renewed = tx.Snapshot()
		change(tx, s)
	})
	if err != nil && pgerr.From(err).Code == inUse {
		l.lost.Store(pgerr.From(err))
	}
}

// Err says why the slot is no longer held, or is nil.
func (l *Lease) Err() error {
	if lost := l.lost.Load(); lost != nil {
		return lost
	}
	return nil
}

// Confirmed returns the last position that was confirmed, stored or not.
func (l *Lease) Confirmed() LSN { return LSN(l.confirmed.Load()) }

// Confirm has a position stored soon.
func (l *Lease) Confirm(position LSN) {
	if position <= l.Confirmed() {
		return
	}
	l.confirmed.Store(uint64(position))
	select {
	case l.news <- struct{}{}:
	default:
	}
}

// Release frees the slot, or drops it if it is temporary.
func (l *Lease) Release() {
	l.stop()
	<-l.stopped
	l.free()
}

// Abandon is Release for a slot that has been doomed, and whose reader may have missed that. It leaves an orphan.
func (l *Lease) Abandon() {
	l.stop()
	<-l.stopped
	l.update(func(tx txn.Tx, s *Slot) {
		s.Holder, s.Renewed, s.Temporary = 0, 0, true
		s.Advance(tx, l.Confirmed())
	})
}

func (l *Lease) free() {
	l.update(func(tx txn.Tx, s *Slot) {
		if s.Holder = 0; s.Temporary {
			s.Drop(tx)
		} else {
			s.Advance(tx, l.Confirmed())
		}
	})
}
