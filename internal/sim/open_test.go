package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/commitlog"
	"tidewater/internal/control"
	"tidewater/internal/knownbug"
	"tidewater/internal/pgerr"
	"tidewater/internal/txn"
	"tidewater/internal/wire"
)

// The scripts of this file show bugs that are still open. Each has its page in journal/bugs.

func creditsOf(class uint64) func(int) request {
	return func(n int) request {
		return request{Options: txn.Options{Fingerprint: class}, steps: []step{credit(uint8(n % 32))}}
	}
}

// West's voter is a node that has just been added, and dies before it has any log. Central's log then runs on
// alone, and gets a bad byte in that part, of which nothing was acknowledged.
func TestDamagedTailBesideANewVoterDoesNotStopTheSeal(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		old, added := s.site(2)[0], s.site(2)[1]
		if s.voters(2)[0] == added {
			old, added = added, old
		}
		s.remove(s.east, added)
		feed := s.dropAll(s.machines, only(added), replication, "pastEntries", "Feed")
		s.ask(s.east, control.Add, added)
		s.within(5*time.Second, "it is added", func() bool { return s.record.epoch().Member(added.id) != nil })
		added.start()
		s.runFor(time.Second)
		old.kill()
		s.runUntil(20*time.Second, func() bool { return len(s.voters(2)) == 1 && s.voters(2)[0] == added })
		added.losePower()
		s.runFor(100 * ms)

		files := s.central.logFiles()
		last := files[len(files)-1]
		heal, at := s.isolate(s.central), len(last.data)+40
		s.runFor(400 * ms)
		s.central.losePower()
		heal()
		feed()
		if at >= len(last.data) {
			s.startAll()
			return
		}
		last.data[at] ^= 0xff
		epoch := s.record.epoch().Number
		s.startAll()
		if !s.runUntil(20*time.Second, func() bool { return s.record.epoch().Number > epoch }) {
			evidence = errors.New("all nodes have run for 20 s, and the epoch has not ended")
			s.central.kill()
			last.data[at] ^= 0xff
			s.central.start()
		}
	}, func(s *shape) { s.nodes = [...]int{1, 1, 2} })
	knownbug.Sometimes(t, "damaged-tail-beside-a-new-voter", evidence)
}

// Central and east lose power in the middle of a write, of which a later part reaches the disk and an earlier does not.
// Nothing in it was acknowledged.
func TestWritesThatAreTornOutOfOrderDoNotStopTheSeal(t *testing.T) {
	const checksumSalt = 0x7469_6465 // It is the commit log's.
	var evidence error
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.runFor(time.Second)
		later := s.central.process.board.Clock.Now().Add(time.Second)
		for _, m := range s.machines {
			m.losePower()
		}
		entry := commitlog.NewEntry(0)
		entry.Close(later)
		tail := binary.LittleEndian.AppendUint32(make([]byte, 4<<10), uint32(len(entry)))
		tail = append(binary.LittleEndian.AppendUint32(tail, wire.Checksum(entry)^checksumSalt), entry...)
		files := []*inode{s.east.logFiles()[0], s.central.logFiles()[0]}
		for _, f := range files {
			f.data, f.synced = slices.Concat(f.data, tail), len(f.data)+len(tail)
		}
		s.startAll()
		if !s.runUntil(20*time.Second, s.allServe) {
			evidence = errors.New("all nodes have run for 20 s, and the epoch has not ended")
			killAll(s.machines)
			for _, f := range files {
				f.data, f.synced = f.data[:len(f.data)-len(tail)], len(f.data)-len(tail)
			}
			s.startAll()
		}
	}, coarse, func(s *shape) { s.segmentBytes = 1 << 20 })
	knownbug.Always(t, "write-torn-out-of-order-stops-the-seal", evidence)
}

// East's transactions read rows that its gateway has not seen, some of which the silent node stores. What the
// adjudicator runs in their place comes on top of all else that its one thread does.
func TestSilentNodeAddsNoWorkAtTheAdjudicator(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		silent, reruns := s.site(0)[1], &s.adjudicator().process.cores.Adjudicator.Counters.Reruns
		fares := s.openLoop(s.east, 10*ms, func(n int) request {
			return request{steps: []step{{kind: get, row: uint8(n % s.cards)}, {kind: blind, row: uint8(n % s.cards)}}}
		})
		s.runFor(500 * ms)
		silent.pause()
		s.runFor(1500 * ms)
		fares.ended = true
		if run := int(reruns.Load()); run > len(fares.sent)/10 {
			evidence = fmt.Errorf("the adjudicator has run %d of east's %d transactions itself", run, len(fares.sent))
		}
		silent.resume()
	}, threeNodes, func(s *shape) { s.cards = 200 })
	knownbug.Sometimes(t, "silent-node-overloads-the-adjudicator", evidence)
}

// The new adjudicator can do a seventh of what it is offered.
func TestASurgeAfterAFailOverIsRefused(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		fares := s.openLoop(s.east, 5*ms, creditsOf(1))
		s.runFor(2 * time.Second)
		s.central.kill()
		s.nextEpoch(5 * time.Second)
		s.runFor(time.Second)
		s.adjudicator().process.loops[actor.Adjudicator].costPerByte = 8 * time.Microsecond
		surge := s.openLoop(s.east, ms/2, creditsOf(2))
		s.runFor(4 * time.Second)
		surge.ended, fares.ended = true, true
		if surge.count(pgerr.Overloaded) == 0 && fares.longest > 300*ms {
			evidence = fmt.Errorf("nothing was refused, and a fare took %v", fares.longest)
		}
		s.central.start()
	})
	knownbug.Sometimes(t, "overload-reaches-bystanders", evidence)
}

// This is TestASurgeIsRefusedForABusyAdjudicator with other luck.
func TestNoFareWaitsLongAsASurgeBegins(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		for range 4 {
			s.rand.Uint64()
		}
		s.central.process.loops[actor.Adjudicator].costPerByte = 2 * time.Microsecond
		fares := s.openLoop(s.east, 5*ms, creditsOf(1))
		s.runFor(4 * time.Second)
		surge := s.openLoop(s.east, ms/8, creditsOf(2))
		s.runFor(4 * time.Second)
		surge.ended, fares.ended = true, true
		if fares.longest >= 300*ms {
			evidence = fmt.Errorf("a fare took %v", fares.longest)
		}
	})
	knownbug.Sometimes(t, "overload-reaches-bystanders", evidence)
}
