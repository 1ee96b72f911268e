package sim

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// timed runs a statement that stays out of the record, and returns how long it took.
func (s *stage) timed(m *machine, statement func(c *client) error) (took time.Duration, err error) {
	began := s.now
	m.process.spawn(func(c *client) {
		c.busy = new(operation)
		err = statement(c)
		took = s.now - began
	})
	s.within(time.Minute, "the statement is answered", func() bool { return took != 0 })
	return took, err
}

// readFor is a transaction that takes so long over reading a card, and writes nothing.
func (c *client) readFor(d time.Duration, opts txn.Options) error {
	_, err := c.session.Run(context.Background(), opts, nil, func(tx txn.Tx) ([]byte, bool, error) {
		c.sleep(d)
		d = 0
		_, err := tx.Get(rowKey(cardTable, 0), txn.Plain)
		return nil, false, err
	})
	return err
}

// Neither the time before a stall, nor a second transaction for the same statement, puts off its deadline.
func TestStatementHasOneDeadline(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]func(c *client) error{
		"work comes first": func(c *client) error { return c.readFor(3*time.Second, txn.Options{}) },
		"work between two transactions": func(c *client) error {
			_ = c.readFor(3*time.Second, txn.Options{})
			return c.readFor(0, txn.Options{Continues: true})
		},
		"two transactions": func(c *client) error {
			_ = c.readFor(0, txn.Options{})
			return c.readFor(0, txn.Options{Continues: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				defer s.drop(s.west, s.machines, "AskFloor")()
				took, err := s.timed(s.west, statement)
				s.expect(err != nil && pgerr.From(err).Code == pgerr.CannotServe, "it is refused, and does not get %v", err)
				s.expect(took < 10*time.Second, "that takes under 10 s, and not %v", took)
			})
		})
	}
}

func TestLongStatementIsChargedOnlyForItsWaits(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.drop(s.west, s.machines, "AskFloor")
		s.after(28*time.Second, heal)
		_, err := s.timed(s.west, func(c *client) error { return c.readFor(20*time.Second, txn.Options{}) })
		s.expect(err == nil, "it outlasts a stall of 8 s, and does not get %v", err)
	})
}

// Its waits and its work together pass the deadline, though neither does alone. By then nothing is wrong with the cluster.
func TestStatementAtWorkIsNotCutOff(t *testing.T) {
	t.Parallel()
	for name, readsLast := range map[string]bool{"a read is due": true, "the commit is due": false} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				s.after(6*time.Second, s.drop(s.west, s.machines, "AskFloor"))
				_, err := s.timed(s.west, func(c *client) error {
					opts := txn.Options{Isolation: txn.RepeatableRead, Name: "late"}
					_, err := c.session.Run(context.Background(), opts, nil, func(tx txn.Tx) (_ []byte, commit bool, err error) {
						if c.sleep(3500 * time.Millisecond); readsLast {
							_, err = tx.Get(rowKey(cardTable, 0), txn.Plain)
						}
						return nil, true, err
					})
					return err
				})
				s.expect(err == nil, "it commits, and does not get %v", err)
			})
		})
	}
}

func TestReadAtASiteThatIsFarBehindIsRefusedInTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.kill()
		s.commit(s.east, credit(1))
		s.runFor(8 * time.Second)
		heal := s.dropAll(s.machines, only(s.west), "Feed", replication, "pastEntries")
		s.west.start()
		s.runFor(2 * time.Second)
		read := s.audit(s.west)
		s.within(10*time.Second, "the read is answered", func() bool { return read.over })
		s.expect(read.code() == "57P03", "%v is refused", read)
		heal()
	}, coarse)
}

// The request has spent some time in a lock's queue. Its transaction has only just begun when the cluster stalls.
func TestRequestHasOneDeadlineInAStall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		age, stall time.Duration
		want       pgerr.Code
	}{
		"a stall":        {4 * time.Second, 7 * time.Second, pgerr.CompletionUnknown},
		"a short pause":  {9 * time.Second, 500 * ms, ""},
		"a long request": {time.Minute, 5 * time.Second, ""},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				s.after(c.stall, s.hinder(hindrance{from: s.machines, to: only(s.west), loss: 1, only: func(e *transport.Envelope) bool {
					return transport.ClassOf(e.Message) != transport.Probe
				}}))
				op := s.gets(s.submit(s.west, request{steps: []step{credit(1)}, age: c.age}), c.want)
				s.expect(c.want == "" || c.age+op.ended-op.began < 10*time.Second, "it is answered within 10 s, and not after %v", c.age+op.ended-op.began)
				s.runFor(c.stall)
			})
		})
	}
}

// 55P03 says that a statement has had its ten seconds in line. One that is given up sooner is told of the stall.
func TestStallInALockQueueIsNotBlamedOnRivals(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		release := s.keepLocked(s.east, 1)
		r := inTurn(1, 0)
		r.age = 6300 * ms
		op := s.submit(s.west, r)
		s.runFor(500 * ms)
		heal := s.hinder(hindrance{from: s.machines, to: only(s.west), loss: 1, only: func(e *transport.Envelope) bool {
			return transport.ClassOf(e.Message) != transport.Probe
		}})
		s.gets(op, pgerr.CannotServe)
		heal()
		release()
		s.runFor(3 * time.Second)
		s.expect(s.isFree(s.east, 1), "no lock is left")
	})
}

// The request has spent 1.5 s in a lock's queue, and then 5 s in a stall. The frontier moves again, but commits are slow.
func TestRequestThatLostItsTimeToAStallIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		notProbes := func(e *transport.Envelope) bool { return transport.ClassOf(e.Message) != transport.Probe }
		s.after(5*time.Second, s.hinder(hindrance{from: s.others(only(s.west)), to: only(s.west), until: s.now + 5*time.Second, only: notProbes}))
		s.after(10*time.Second, s.hinder(hindrance{from: only(s.west), to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
			packet, ok := e.Message.(*transport.Packet)
			return ok && packet.From == actor.Gateway
		}}))
		const age = 1500 * ms
		op := s.submit(s.west, request{steps: []step{credit(1)}, age: age})
		s.within(time.Minute, "it is answered", func() bool { return op.over })
		s.expect(age+op.ended-op.began < 10*time.Second, "that takes under 10 s, and not %v", age+op.ended-op.began)
		s.runFor(3 * time.Second)
	})
}
