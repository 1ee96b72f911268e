package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/control"
	"tidewater/internal/transport"
)

// foreignDisk returns west's disk of another cluster with the same nodes.
func foreignDisk(t *testing.T, changes ...func(*shape)) *disk {
	shape := plainShape()
	shape.tick = 20 * ms
	for _, change := range changes {
		change(&shape)
	}
	w := newWorld(shape, rand.New(rand.NewPCG(3, 4)))
	w.startAll()
	w.runFor(35 * time.Second)
	for _, m := range w.machines {
		m.kill()
	}
	if w.violation != nil {
		t.Fatal(w.violation)
	}
	return w.site(2)[0].disk
}

// part names some of a data folder.
type part string

const (
	controlFile part = "data/control"
	logFolder   part = "data/log/"
	storeFolder part = "data/store"
)

// with returns a copy of a disk, in which some parts are another's.
func (d *disk) with(other *disk, parts ...part) *disk {
	d, other = d.copy(), other.copy()
	for _, p := range parts {
		if p == storeFolder {
			d.engine = other.engine
		}
		for name := range d.names {
			if strings.HasPrefix(name, string(p)) {
				delete(d.names, name)
			}
		}
		for name, n := range other.names {
			if strings.HasPrefix(name, string(p)) {
				d.names[name] = n
			}
		}
	}
	return d.copy()
}

// expectRefused starts a machine on a disk, and expects that it refuses to start or is kept out. It ends with an empty one.
func (s *stage) expectRefused(m *machine, d *disk, what string) {
	m.kill()
	s.runFor(time.Second)
	m.disk = d
	if m.start(); s.violation != nil && strings.Contains(s.violation.Detail, "empty its data folder") {
		s.violation = nil
	}
	joins := func() bool { return m.serving() || s.east.process.board.View.Load().Peer(m.id).Alive }
	s.expect(!s.runUntil(4*time.Second, joins), "%s is refused with %s", m, what)
	s.wipe(m)
}

func TestFilesOfAnotherClusterAreRefused(t *testing.T) {
	t.Parallel()
	foreign := foreignDisk(t)
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		own := s.west.disk.copy()
		s.expectRefused(s.west, newDisk().with(foreign, logFolder, storeFolder), "another cluster's log and store")
		s.expectRefused(s.west, newDisk().with(foreign, storeFolder), "another cluster's store")
		s.expectRefused(s.west, newDisk().with(foreign, logFolder), "another cluster's log")
		s.expectRefused(s.west, own.with(foreign, storeFolder), "another cluster's store among its own files")
		s.expectRefused(s.west, own.with(foreign, logFolder), "another cluster's log among its own files")
	}, coarse)
}

// A node asks west for its log, and west has been started on another cluster's folder when that arrives.
func TestNodeOfAnotherClusterAnswersNothing(t *testing.T) {
	t.Parallel()
	foreign := foreignDisk(t, func(s *shape) { s.segmentBytes = 256 }) // Only a file's header says what is durable.
	script(t, func(s *stage) {
		mate, asked := s.site(2)[1], false
		mate.kill()
		s.commit(s.central, credit(1))
		mate.start()
		heal := s.hinder(hindrance{from: only(mate), to: only(s.west), delay: 50 * ms, only: func(e *transport.Envelope) bool {
			asked = asked || nameOf(e.Message) == "Subscribe"
			return nameOf(e.Message) == "Subscribe"
		}})
		s.within(5*time.Second, "it asks", func() bool { return asked })
		heal()
		s.west.kill()
		s.west.disk = foreign
		s.west.start()
		s.violation = nil // It has another first revision, as it should.
		s.runFor(time.Second)
		s.expect(mate.stored().Frontier < dawn.Add(s.now+time.Second), "it has taken none of that cluster's log")
		s.wipe(s.west)
	}, twoNodes, coarse)
}

// Only that node's own entry says whether they have been abandoned.
func TestFilesOfAnotherNodeAreRefused(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.abandonWest()
		abandoned := s.west.disk
		s.wipe(s.west)
		s.within(20*time.Second, "all serve", s.allServe)
		s.runFor(2 * time.Second)
		s.expectRefused(s.central, s.central.disk.with(abandoned, storeFolder), "west's abandoned store")
	}, coarse)
}

func TestClusterIsNotFoundedOnAnothersLog(t *testing.T) {
	t.Parallel()
	shape := plainShape()
	shape.tick = 20 * ms
	w := newWorld(shape, rand.New(rand.NewPCG(1, 2)))
	west := w.site(2)[0]
	west.disk = newDisk().with(foreignDisk(t), logFolder)
	w.play(func() {
		w.startAll()
		if w.runFor(5 * time.Second); w.record.epoch().Number > 0 {
			w.fail("script", "the cluster was founded")
		} else if problems := w.machines[0].report().Problems; !strings.Contains(strings.Join(problems, " "), "west-1 has files of an earlier cluster") {
			w.fail("script", "the status names only %q", problems)
		}
		west.kill()
		west.disk = newDisk()
		west.start()
	})
	if w.violation != nil {
		t.Error(w.violation)
	}
}

// abandonWest has the cluster go on without west, whose nodes are left down.
func (s *stage) abandonWest() {
	s.runFor(30 * time.Second) // The stores have flushed.
	for _, m := range s.site(2) {
		m.kill()
	}
	s.restartSite(1)
	s.abandon(s.east, s.site(2)...)
}

// An abandoned node runs on its old disk while it is removed, and so hears of a revision that does not mark it.
func TestAbandonedDiskIsRefusedAfterItsNodeWasRemoved(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.abandonWest()
		s.wipe(s.site(2)[1:]...)
		s.west.start()
		s.within(15*time.Second, "the emptied nodes serve", func() bool { return s.site(2)[1].serving() && s.site(2)[2].serving() })
		s.ask(s.east, control.Remove, s.west)
		s.within(20*time.Second, "it is removed", func() bool { return s.record.epoch().Member(s.west.id) == nil })
		s.runFor(2 * time.Second)
		s.ask(s.east, control.Add, s.west)
		s.within(5*time.Second, "it is added", func() bool { return s.record.epoch().Member(s.west.id) != nil })
		s.expectRefused(s.west, s.west.disk, "the disk that was abandoned")
	}, threeNodes, coarse)
}

func TestEachFileFromBeforeTheAbandonmentIsRefused(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.abandonWest()
		old := s.west.disk.copy()
		s.wipe(s.west)
		s.within(20*time.Second, "all serve", s.allServe)
		own := s.west.disk.copy()
		s.expectRefused(s.west, own.with(old, storeFolder), "its old store")
		s.expectRefused(s.west, own.with(old, logFolder), "its old log")
		s.expectRefused(s.west, old.with(newDisk(), controlFile), "its old log and store")
	}, coarse)
}

// Its other files show that they are from after the abandonment.
func TestNodeThatCameAfterAnAbandonmentOutlivesItsControlFile(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.abandonWest()
		s.wipe(s.west)
		s.within(20*time.Second, "all serve", s.allServe)
		s.west.kill()
		s.west.disk = s.west.disk.with(newDisk(), controlFile)
		s.west.start()
		s.within(10*time.Second, "it serves", s.west.serving)
	}, coarse)
}
