package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/verify"
	"tidewater/internal/transport"
)

func tampered(s *shape)  { s.tampered = true }
func verifying(s *shape) { s.verifies = true }

func (m *machine) onDisk(key keys.Key) []byte {
	value, _ := m.disk.engine.Snapshot().Get(key)
	return value
}

// tamper changes what a machine's disk has for a key, or with nil removes it. A running process sees that after its next layer.
func (m *machine) tamper(key keys.Key, value []byte) {
	b := m.disk.engine.NewBatch()
	if b.Delete(key); value != nil {
		b.Set(key, value)
	}
	_, _ = b.Commit(), m.disk.engine.Flush() // Neither fails here.
}

func altered(value []byte, by byte) []byte {
	value = bytes.Clone(value)
	value[len(value)-1] += by
	return value
}

// nextLayer is long enough for an idle store to end a layer.
const nextLayer = 11 * time.Second

// storeCards writes cards 1 to 3, and waits until the engines have them.
func (s *stage) storeCards() {
	s.commit(s.east, credit(1), credit(2), credit(3))
	s.runFor(3 * time.Second)
}

func (s *stage) verify(m *machine) (report *verify.Report) {
	m.process.loops[actor.Control].Post(actor.Frontier, &verify.Request{At: m.process.board.Store.Load().Frontier, Done: func(r *verify.Report) { report = r }})
	s.within(time.Minute, "the comparison ends", func() bool { return report != nil })
	return report
}

func (s *stage) awaitMended(m *machine, key keys.Key, right []byte) {
	s.within(time.Minute, "the row is mended", func() bool { return bytes.Equal(m.onDisk(key), right) && s.incomplete() == "" })
	s.runFor(time.Second)
}

func (s *stage) expectAgreement() {
	r := s.verify(s.east)
	s.expect(r.Differing == 0 && r.Unreached == nil && r.Rows >= 3, "all copies agree, and not %+v", r)
}

func TestOddCopyIsNamedAndRebuilt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		card uint8
		lost bool
	}{"changed": {1, false}, "lost": {2, true}, "made up": {9, false}} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				s.storeCards()
				key, wrong := rowKey(cardTable, c.card), altered(s.west.onDisk(rowKey(cardTable, 1)), 1)
				if c.lost {
					wrong = nil
				}
				s.west.tamper(key, wrong)
				s.runFor(nextLayer)
				drops := s.central.counters().Rows.Dropped.Load()
				r := s.verify(s.east)
				s.expect(r.Differing == 1 && bytes.Equal(r.Named[0].Key, key) && slices.Equal(r.Named[0].Odd(), []cluster.NodeID{s.west.id}), "west is named in %+v", r)
				s.awaitMended(s.west, key, s.east.onDisk(key))
				s.expect(!s.east.disk.engine.renewed && !s.central.disk.engine.renewed, "no other store is replaced")
				s.expect(s.central.counters().Rows.Dropped.Load() == drops+1, "the adjudicator forgets once what it may have read from west")
				s.expectAgreement()
			}, tampered)
		})
	}
}

// The run's own checks see a client that is given the wrong value.
func TestOutvotedRowsAreNotServedEvenAfterARestart(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.storeCards()
		key := rowKey(cardTable, 1)
		s.west.tamper(key, nil)
		s.runFor(nextLayer)
		heal := s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool { return nameOf(e.Message) == "copyReply" }})
		s.verify(s.east)
		for range 2 {
			s.runFor(time.Second)
			s.expect(s.west.onDisk(key) == nil, "west still lacks the row")
			s.gets(s.submit(s.west, request{steps: []step{{kind: audit}}, interactive: true}), "")
			s.gets(s.submit(s.west, request{steps: []step{{get, 1, 0}}, interactive: true}), "")
			s.west.losePower()
			s.west.start()
			s.within(10*time.Second, "west is back", s.allServe)
		}
		heal()
		s.awaitMended(s.west, key, s.east.onDisk(key))
	}, tampered)
}

func TestEveryCopyIsWrongInAnotherRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.storeCards()
		var right [3][]byte
		for i, m := range s.machines {
			key := rowKey(cardTable, uint8(i+1))
			right[i] = m.onDisk(key)
			m.tamper(key, altered(right[i], 1))
		}
		for i, m := range s.machines {
			s.awaitMended(m, rowKey(cardTable, uint8(i+1)), right[i])
		}
		s.expectAgreement()
	}, tampered, verifying)
}

func TestNothingIsRebuiltWithoutAClearMajority(t *testing.T) {
	t.Parallel()
	disputed := func(s *stage, key keys.Key, spoil func(right []byte)) {
		s.storeCards()
		holders := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.onDisk(key) == nil })
		right := holders[0].onDisk(key)
		spoil(right)
		s.runFor(nextLayer)
		r := s.verify(s.east)
		s.runFor(3 * time.Second)
		s.expect(r.Disputed == 1 && s.central.process.board.Comparison.Load().Disputed == 1, "other nodes know of the dispute in %+v", r)
		for _, m := range holders {
			s.expect(m.process.board.Store.Load().Quarantines == 0, "%s withholds nothing", m.id)
			m.tamper(key, right)
		}
		s.runFor(nextLayer)
		s.expectAgreement()
		s.within(time.Second, "the dispute is over", func() bool { return s.central.process.board.Comparison.Load().Disputed == 0 })
	}
	key := rowKey(cardTable, 1)
	script(t, func(s *stage) {
		disputed(s, key, func(right []byte) {
			s.east.tamper(key, altered(right, 1))
			s.west.tamper(key, altered(right, 2))
		})
	}, tampered)
	// Three of six, each in two sites.
	script(t, func(s *stage) {
		disputed(s, key, func(right []byte) {
			for _, m := range append(slices.Clone(s.site(0)), s.west) {
				s.expect(m.onDisk(key) != nil, "%s has a copy", m.id)
				m.tamper(key, altered(right, 1))
			}
		})
	}, tampered, twoNodes, func(s *shape) { s.settings.SecondCopies = "everywhere" })
}

func TestCopyOutOfReachIsNamed(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.storeCards()
		missesWest := func() {
			r := s.verify(s.east)
			s.expect(slices.Equal(r.Unreached, []cluster.NodeID{s.west.id}), "west is named in %+v", r)
			s.expect(s.east.process.board.Comparison.Load().Whole == 0, "that is no whole comparison")
		}
		heal := s.drop(s.west, s.machines, "sumReply")
		missesWest()
		heal()
		s.west.kill()
		s.runFor(3 * time.Second)
		missesWest()
		s.west.start()
	})
}

func TestWrongRowInMemoryIsFound(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		standby, elsewhere := s.record.epoch().Heirs()
		for _, m := range only(s.adjudicator(), s.machine(standby.Node), s.machine(elsewhere.Node)) {
			s.storeCards()
			key := rowKey(cardTable, 1)
			row, _, known := m.process.cores.Adjudicator.Believes(key)
			s.expect(known, "%s has the row in memory", m.id)
			row.Value[len(row.Value)-1]++
			m.offRecord = true // or the simulator would find it first
			r := s.verify(s.east)
			s.expect(r.Differing == 1 && r.Named[0].Memory == m.id && r.Named[0].Odd() == nil, "the memory of %s is named in %+v", m.id, r)
			s.runFor(500 * ms)
			m.offRecord = false
			s.expectAgreement()
		}
	}, tampered, func(s *shape) { s.nodes = [...]int{3, 3, 3} })
}

func TestComparisonGoesOnWhereItWas(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for card := range uint8(s.cards) {
			s.commit(s.east, credit(card))
		}
		slowly := func(m *machine) {
			m.process.cores.Verifier.SetPace(verify.Pace{PageBytes: 128, Pause: 3 * time.Second, Rest: time.Hour})
		}
		share := func(m *machine) float64 { return m.process.board.Comparison.Load().Share }
		slowly(s.east)
		slowly(s.central)
		s.within(time.Minute, "the pass is under way", func() bool { return share(s.west) > 0.1 })
		s.east.kill()
		s.runFor(time.Second)
		reached := share(s.west)
		s.within(time.Minute, "another node leads", func() bool { return share(s.west) != reached })
		s.expect(share(s.west) > reached, "it goes on from %v", reached)

		_ = s.west.disk.engine.Flush() // It never fails here.
		s.central.losePower()
		s.west.losePower()
		s.west.start()
		s.expect(share(s.west) >= reached, "a disk has the progress")
		s.startAll()
	})
}

// A store that was down, or was copied, forgets names later than the others.
func TestForgottenNamesAreNoDifference(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.work(shortNameAge)
		s.west.kill()
		s.west.disk = newDisk()
		s.work(shortNameAge / 2)
		s.west.start()
		for range 6 {
			s.work(shortNameAge / 2)
			s.expect(s.verify(s.east).Differing == 0, "no copies differ")
		}
		s.expectAgreement()
	}, shortNames, verifying)
}

func TestFilterThatLacksAKeyIsFound(t *testing.T) {
	t.Parallel()
	withWrongFilter(t, func(s *stage, lone *machine, key keys.Key) {
		r := s.verify(s.east)
		s.expect(slices.ContainsFunc(r.Named, func(d verify.Difference) bool { return d.Memory == lone.id && bytes.Equal(d.Key, key) }), "it is named in %+v", r)
	})
}

func TestFilterThatLacksAKeyIsFoundInTheBackground(t *testing.T) {
	t.Parallel()
	withWrongFilter(t, func(s *stage, lone *machine, key keys.Key) {
		s.east.process.cores.Verifier.SetPace(verify.Usual)
		s.within(2*time.Minute, "the filter is dropped", func() bool {
			row, _, known := lone.process.cores.Adjudicator.Believes(key)
			return !known || row.Value != nil
		})
	})
}

// withWrongFilter gives all stores a row behind the adjudicator's back, which is as if its filter had lost the key.
func withWrongFilter(t *testing.T, find func(s *stage, lone *machine, key keys.Key)) {
	script(t, func(s *stage) {
		lone, key := s.adjudicator(), rowKey(claimTable, 9)
		for row := range uint8(8) { // So many misses pay for a scan.
			s.typedCall(s.caller(s.east), step{claim, row, 0})
		}
		s.storeCards()
		_, _, known := lone.process.cores.Adjudicator.Believes(key)
		s.expect(known, "a filter says that the key has no row")
		give := func(value []byte) {
			for _, m := range s.machines {
				m.tamper(key, value)
			}
			s.runFor(nextLayer)
		}
		give(s.east.onDisk(rowKey(claimTable, 1)))
		find(s, lone, key)
		give(nil)
		s.expectAgreement()
	}, tampered, roomyRows)
}

func roomyRows(s *shape) {
	s.rows = adjudicator.RowLimits{Bytes: 1 << 20, PageRows: 64, SampleOneIn: 1, SweptKeys: 16 << 10}
}

func TestDroppedTableIsNoDifference(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east := s.connect(s.east)
		east.run("CREATE TABLE doomed (id int PRIMARY KEY, n int); CREATE INDEX ON doomed (n)")
		for _, end := range []string{"DELETE FROM doomed", "TRUNCATE doomed", "DROP TABLE doomed"} {
			east.run("INSERT INTO doomed SELECT i, i FROM generate_series(1, 40) i")
			east.run("%s", end)
			for range 3 {
				s.expectAgreement()
			}
		}
	}, withSQL, verifying, roomyRows)
}

// madeUp returns keys that have no row, and none between them.
func madeUp(count int) (made []keys.Key) {
	for n := range count {
		made = append(made, append(rowKey(cardTable, 1), byte(n)+1))
	}
	return made
}

func (m *machine) withhold(key keys.Key) {
	p := m.process
	p.loops[actor.Control].Post(actor.Frontier, &verify.Outvoted{Boot: p.board.Self.Boot, At: p.board.Store.Load().Frontier, Ranges: []store.Range{store.RangeOfKey(key)}})
}

// The comparison has yet to reach east's wrong row. If west copied it, those two would outvote central.
func TestRebuiltStoreTakesOnlyItsOutvotedRowsFromOthers(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.storeCards()
		made, value := madeUp(2), s.east.onDisk(rowKey(cardTable, 1))
		s.west.tamper(made[0], value)
		s.east.tamper(made[1], value)
		s.runFor(nextLayer)
		s.west.withhold(made[0])
		s.awaitMended(s.west, made[0], nil)
		r := s.verify(s.east)
		s.expect(r.Differing == 1 && slices.Equal(r.Named[0].Odd(), []cluster.NodeID{s.east.id}), "east is named in %+v", r)
		s.awaitMended(s.east, made[1], nil)
		s.expectAgreement()
	}, tampered)
}

func TestStoresThatWithholdNeighbouringKeysMendEachOther(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.storeCards()
		made := madeUp(len(s.machines))
		for i, m := range s.machines {
			m.withhold(made[i])
		}
		s.runFor(time.Second)
		s.awaitMended(s.east, made[0], nil)
		s.expectAgreement()
	}, tampered)
}

// A small store is copied in less time than its wrong rows are found.
func TestOneComparisonFindsWrongRowsInAllBuckets(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.storeCards()
		const count = 200
		for n := range uint8(count) {
			s.west.tamper(rowKey(cardTable, 40+n), s.west.onDisk(rowKey(cardTable, 1)))
		}
		s.runFor(nextLayer)
		// The command's transaction pins its timestamp likewise.
		s.submit(s.east, request{steps: []step{{get, 1, 0}}, interactive: true, pause: 30 * time.Second})
		s.runFor(time.Second)
		r := s.verify(s.east)
		s.expect(r.Differing == count && r.Unreached == nil, "all are found, and not %d, without %v", r.Differing, r.Unreached)
		s.runFor(time.Second)
		s.awaitMended(s.west, rowKey(cardTable, 40), nil)
		s.expectAgreement()
	}, tampered)
}

// Names that some stores have forgotten are then young enough to be compared.
func TestLongerLifeOfNamesIsNoDifference(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.work(2 * shortNameAge)
		for _, m := range only(s.west, s.east) {
			m.kill()
			m.disk = newDisk()
			m.start()
			s.within(time.Minute, "it has its rows again", func() bool { return s.allServe() && s.incomplete() == "" })
		}
		s.work(shortNameAge / 2)
		s.restartWith(s.west, nameAge(time.Hour))
		for range 3 {
			s.work(shortNameAge / 2)
			s.expectAgreement()
		}
	}, shortNames, verifying, roomyRows)
}
