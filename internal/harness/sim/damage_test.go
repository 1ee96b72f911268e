package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
)

// A segment begins with two slots, and the room for a mark comes before its header.
const slotSize, markSize = 8 << 10, 41

// commitWithoutWest has east and central alone acknowledge a commit, and then cuts the power everywhere.
func (s *stage) commitWithoutWest(away time.Duration) {
	s.commit(s.east, credit(1))
	s.runFor(time.Second)
	s.west.losePower()
	s.runFor(away)
	s.commit(s.east, credit(2))
	s.east.losePower()
	s.central.losePower()
}

// The last commit is in two sites, each of which has a bad byte further up the same file.
func TestBadBytesInOldEntriesLoseNoLaterCommit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		away  time.Duration
		spoil func(s *stage, east, central []byte)
	}{
		"in different entries": {0, func(_ *stage, east, central []byte) { east[200] ^= 0xff; central[400] ^= 0xff }},
		"in the same entry":    {0, func(_ *stage, east, central []byte) { east[200] ^= 0xff; central[200] ^= 0xff }},
		"in the marks": {0, func(s *stage, _, _ []byte) {
			s.east.logFiles()[0].data[10] ^= 0xff
			s.central.logFiles()[0].data[slotSize+1] ^= 0xff
		}},
		"in the headers": {0, func(_ *stage, east, central []byte) { east[markSize+10] ^= 0xff; central[markSize+1] ^= 0xff }},
		"in marks and headers": {0, func(s *stage, _, _ []byte) {
			for _, m := range only(s.east, s.central) {
				clear(m.logFiles()[0].data[:2*slotSize+markSize+10])
			}
		}},
		"over many entries": {0, func(_ *stage, east, central []byte) {
			clear(east[markSize:][100:300])
			clear(central[markSize:][250:500])
		}},
		"that only a former voter has": {10 * time.Second, func(_ *stage, east, central []byte) {
			east[200] ^= 0xff
			central[200] ^= 0xff
		}},
		"beside a lost disk": {0, func(s *stage, east, _ []byte) { east[200] ^= 0xff; s.central.disk = newDisk() }},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				s.commitWithoutWest(c.away)
				c.spoil(s, body(s.east.logFiles()[0].data), body(s.central.logFiles()[0].data))
				s.startAll()
			}, func(s *shape) { s.segmentBytes = 1 << 20 })
		})
	}
}

// The adjudicator's last file begins with entries that it did not yet know to be durable.
func TestBadByteInTheLastFileButOneLosesNoLaterCommit(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commitWithoutWest(0)
		files := s.central.logFiles()
		body(files[len(files)-2].data)[markSize+100] ^= 0xff
		s.east.disk = newDisk()
		s.startAll()
	}, func(s *shape) { s.segmentBytes = 256 })
}

// Both copies of an entry are bad, and an acknowledged commit follows it. The cluster must not go on without that.
func TestClusterWaitsForAnEntryThatIsBadInEveryCopy(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commitWithoutWest(300 * ms)
		epoch, at := s.record.epoch().Number, len(s.west.logFiles()[0].data)+40
		flip := func(m *machine) { m.logFiles()[0].data[at] ^= 0xff }
		flip(s.east)
		flip(s.central)
		s.startAll()
		s.runFor(15 * time.Second)
		s.expect(s.record.epoch().Number == epoch, "the epoch does not end")
		s.expect(s.west.process.board.View.Load().Peer(s.east.id).Status.LogDamaged, "east says why")
		s.central.kill()
		flip(s.central)
		s.central.start()
	}, coarse, func(s *shape) { s.segmentBytes = 1 << 20 })
}

// East's disk is put back from a snapshot, so the last commit is at central alone, after a bad entry that the others have.
// The watermark only says that central lacks something, and the others would end the log without it. They must wait until it is mended.
func TestSealWaitsForAGapThatCanBeFilled(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		old := s.east.disk.copy()
		s.commitWithoutWest(300 * ms)
		s.east.disk = old
		body(s.central.logFiles()[0].data)[200] ^= 0xff
		s.central.disk.engine.renew(nil) // Or its frontier would show what is missing.
		heal := s.dropAll(s.machines, only(s.central), replication, "pastEntries")
		s.startAll()
		s.runFor(10 * time.Second)
		heal()
		s.within(20*time.Second, "all serve", s.allServe)
	}, coarse, oneFile)
}

// Both copies of an entry are bad, and both watermarks are old. Only the whole entries after the damage tell of the last commit.
func TestEntriesAfterDamageCountWhereTheWatermarkIsOld(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		oldEast, oldCentral := s.east.disk.copy(), s.central.disk.copy()
		s.commitWithoutWest(300 * ms)
		s.east.disk, s.central.disk = s.east.disk.with(oldEast, watermarkFile), s.central.disk.with(oldCentral, watermarkFile)
		at := len(s.west.logFiles()[0].data) + 40
		flip := func(m *machine) { m.logFiles()[0].data[at] ^= 0xff }
		flip(s.east)
		flip(s.central)
		s.expectWait()
		s.central.kill()
		flip(s.central)
		s.central.start()
	}, coarse, oneFile)
}

// creditAll writes every card, and waits until the stores have flushed that and the logs are without it.
func (s *stage) creditAll() {
	for card := range uint8(s.cards) {
		s.commit(s.central, credit(card))
	}
	s.runFor(45 * time.Second)
}

func shortHistory(s *shape) { s.settings.HistoryAge, s.segmentBytes, s.tick = 100*ms, 256, 20*ms }

func (s *stage) audit(m *machine) *operation {
	return s.submit(m, request{steps: []step{{kind: audit}}, interactive: true})
}

// rotAllBut leaves each card readable on one machine alone.
func (s *stage) rotAllBut(keeper func(card uint8) int) {
	for card := range uint8(s.cards) {
		for _, m := range s.others(only(s.machines[keeper(card)%len(s.machines)])) {
			m.disk.engine.rot(rowKey(cardTable, card))
		}
	}
}

// Every store is damaged, some in different rows of one bucket, and none may give up anything.
func TestBadBlocksInEverySiteLoseNoRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		s.rotAllBut(func(card uint8) int { return int(card) })
		s.audit(s.east)
		s.within(20*time.Second, "all stores are sound", func() bool { return !slices.ContainsFunc(s.machines, (*machine).hasBadBlocks) })
	}, shortHistory)
}

func TestDamagedStoresAnswerAScanBetweenThem(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		s.rotAllBut(func(card uint8) int { return int(rowKey(cardTable, card).Bucket()) })
		for _, m := range s.machines {
			defer s.drop(m, s.machines, "copyReply")()
			m.disk.engine.scrubbed = true
		}
		s.runFor(time.Second)
		s.gets(s.audit(s.east), "")
	}, shortHistory)
}

// West's repair meets a bad block in both other sites, which lose power before they have mended themselves.
func TestRepairThatMeetsBadBlocksLosesNoRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		s.east.disk.engine.rot(rowKey(cardTable, 1))
		s.central.disk.engine.rot(rowKey(cardTable, 2))
		s.wipe(s.west)
		damaged := func(m *machine) bool { return m.process.board.Store.Load().Damaged }
		s.within(10*time.Second, "the copy meets damage", func() bool { return damaged(s.east) || damaged(s.central) })
		s.runFor(500 * ms)
		s.restartSite(0)
		s.restartSite(1)
	}, shortHistory)
}

// One row is bad everywhere, so no store can be replaced. All other rows are served, also after a restart.
func TestRowThatIsBadEverywhereCostsNoOther(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		for _, m := range s.machines {
			m.disk.engine.rot(rowKey(cardTable, 1))
			m.disk.engine.scrubbed = true
		}
		s.runFor(5 * time.Second)
		s.commit(s.west, credit(2))
		for site := range siteNames {
			s.restartSite(site)
		}
		s.within(10*time.Second, "all serve", s.allServe)
		s.commit(s.east, credit(2))
		s.expect(s.east.process.board.Store.Load().Damaged, "east says that it is damaged")
		s.west.disk.engine.bad = nil
	}, shortHistory)
}

// returnWithoutLogs cuts the power of all but central's other node, and returns the machines that hold no log, which then have run alone.
func (s *stage) returnWithoutLogs() []*machine {
	s.creditAll()
	var voters []*machine
	for _, node := range s.record.epoch().Logs[0].Nodes() {
		voters = append(voters, s.machine(node))
	}
	for _, m := range s.machines {
		s.drop(m, s.machines, "copyReply")
		if m.site != s.central.site || slices.Contains(voters, m) {
			m.losePower()
		}
	}
	for _, m := range s.others(voters) {
		m.start()
	}
	s.runFor(40 * time.Second)
	return s.others(voters)
}

// Busy stores flush at different times, so some are superseded and give up their rows. Those of two sites must not.
func TestStoresThatFlushInTurnKeepTwoCopiesWhileTheLogsAreAway(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < store.FlushEvery; delay += 5 * time.Second {
		script(t, func(s *stage) {
			s.runFor(delay)
			s.returnWithoutLogs()
			s.network.hindrances = nil
			s.wipe(s.site(s.central.site)...)
			s.startAll()
		}, twoNodes, secondCopiesAtHome, shortHistory, func(s *shape) { s.busyStores = true })
	}
}

// The nodes that hold no log come back first, and find the rows up to date in one site only. That is then destroyed.
func TestStoresKeepTheirRowsWhileTheLogsAreAway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.returnWithoutLogs() {
			store := m.process.board.Store.Load()
			s.expect(!store.Durable.Empty() && store.Stranded, "%s keeps its rows, and says that it waits", m)
		}
		s.network.hindrances = nil
		s.wipe(s.site(s.central.site)...)
		s.startAll()
	}, twoNodes, secondCopiesAtHome, shortHistory)
}

// East and central have gone on without west, and then east is lost. West must not wait for east's copy of the log.
func TestStoreThatIsSupersededIsRebuiltWithoutAllHolders(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.kill()
		s.nextRevision(10 * time.Second)
		s.creditAll()
		s.east.kill()
		s.runFor(2 * time.Second)
		s.west.start()
		s.within(30*time.Second, "west has caught up", func() bool {
			store := s.west.process.board.Store.Load()
			return store.Complete == keys.All && store.Frontier == s.central.process.board.Store.Load().Frontier
		})
		s.east.start()
	}, shortHistory)
}

// Central's disk is lost, and says nothing against east's entries after the damage. West has the missing one, and is late.
func TestEmptyDiskDoesNotDisproveEntriesAfterDamage(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commitWithoutWest(10 * time.Second)
		files := s.east.logFiles()
		files[0].data[len(s.west.logFiles()[0].data)-4] ^= 0xff
		s.central.disk = newDisk()
		s.east.disk.engine.renew(nil) // Or its frontier would show what is missing.
		s.east.start()
		s.central.start()
		s.runFor(20 * time.Second)
		s.west.start()
	}, coarse)
}

// The store asks itself again while it waits. Its own refusal must not make it drop the answers that come late.
func TestLateChunksReplaceADamagedStore(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.late("copyReply")()
		s.west.disk.engine.corrupt = true
		s.commit(s.west, credit(1))
		damaged := func() bool { return s.west.process.board.Store.Load().Damaged }
		s.expect(damaged(), "west has found the damage")
		// The buckets are copied in 16 rounds, and each has the 20 s in which an empty store gets its first.
		s.within(16*20*time.Second, "its store is replaced", func() bool { return !damaged() })
	}, coarse)
}

// Neither of the other stores can be replaced. An empty one must still get a copy of all that they can read.
func TestEmptyStoreIsFilledFromDamagedOnes(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		for _, m := range only(s.east, s.central) {
			m.disk.engine.rot(rowKey(cardTable, 1))
			m.disk.engine.scrubbed = true
		}
		s.west.kill()
		s.runFor(time.Second)
		s.wipe(s.west)
		s.within(20*time.Second, "west has all other buckets", func() bool {
			return s.west.process.board.Store.Load().Complete.Len() == keys.Buckets-1
		})
		s.east.disk.engine.bad = nil
	}, shortHistory)
}

// East is named as a voter and has yet to vote, and has trimmed all its logs. West dies, and central alone writes on.
// One of those entries goes bad in a power loss. None of them was durable, and only one site's disk is bad.
func TestTrimmedDiskIsNotTakenForAnEmptyOne(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		s.east.kill()
		epoch := s.nextEpoch(5 * time.Second)
		s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool { return nameOf(e.Message) == "councilMessage" }})
		s.east.start()
		s.within(time.Minute, "east has trimmed its logs", func() bool { return len(s.east.logFiles()) == 0 })
		s.west.kill()
		s.runFor(2 * time.Second)
		killAll(s.machines)
		s.network.hindrances = nil
		// The epoch has two logs, each in one file, and central adjudicates the first.
		files := s.central.logFiles()
		tail := files[len(files)-2].data
		tail[len(tail)-100] ^= 0xff
		s.startAll()
		s.within(30*time.Second, "the epoch ends", func() bool { return s.record.epoch().Number > epoch.Number })
	}, spread, shortHistory, coarse, func(s *shape) { s.segmentBytes = 1 << 20 })
}
