package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// Three large commits have yet to be moved. Each of their pieces and fragments can be read in one site alone, so no site can read a row.
func TestBadPiecesInEverySiteLoseNoRow(t *testing.T) {
	t.Parallel()
	for _, readsMeanwhile := range []bool{false, true} {
		script(t, func(s *stage) {
			c := s.connect(s.east)
			s.runFor(2 * time.Second)
			others := slices.DeleteFunc(slices.Clone(s.east.disk.engine.newest()), func(row pair) bool { return keys.Key(row.key).Table()+1 <= keys.FirstUserTable })
			c.run("CREATE TABLE batch (lot int, id int, note text, PRIMARY KEY (lot, id))")
			sizes := &s.east.process.cores.Gateway.Sizes
			sizes.WholeWrites, sizes.PieceBytes, sizes.FragmentBytes = 0, 1, 20
			c.run("INSERT INTO batch SELECT 1, generate_series(1, 12), 'first'")
			s.within(time.Minute, "it has been moved", s.noStoreHasPieces)
			// A damaged store moves nothing, and stays damaged while it gets no copies.
			heal := s.dropAll(s.machines, s.machines, "copyReply")
			for _, m := range s.machines {
				m.disk.engine.rot(others[m.site].key)
				m.disk.engine.scrubbed = true
			}
			c.run("UPDATE batch SET note = 'second'")
			c.run("DELETE FROM batch WHERE id IN (2, 7, 12)")
			c.run("UPDATE batch SET note = repeat('third', 12) WHERE id > 5")
			s.runFor(2 * time.Second)
			for _, m := range s.machines {
				for _, row := range m.disk.engine.newest() {
					if keys.Key(row.key).Table() == keys.PieceTable && int(wire.Checksum(row.key))%len(siteNames) != m.site {
						m.disk.engine.rot(row.key)
					}
				}
				s.expect(len(m.disk.engine.bad) > 10, "%s has bad pieces", m.id)
			}
			const want = "11:60 10:60 9:60 8:60 6:60 5:6 4:6 3:6 1:6"
			const check = "DO $$ BEGIN IF (SELECT string_agg(id || ':' || length(note), ' ') FROM (SELECT * FROM batch WHERE lot = 1 ORDER BY id DESC LIMIT 20) b) " +
				"IS DISTINCT FROM '" + want + "' THEN RAISE 'wrong rows'; END IF; END $$"
			if readsMeanwhile {
				c.run(check)
			}
			heal()
			s.within(time.Minute, "all stores are sound", func() bool { return !slices.ContainsFunc(s.machines, (*machine).hasBadBlocks) })
			for _, m := range s.machines {
				s.connect(m).run(check)
			}
		}, withSQL)
	}
}

// Each row is bad in one site, and its two successors in the others. Large commits that have yet to be moved have written them all again.
func TestBadNeighboursUnderLargeCommitsLoseNoRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		c := s.connect(s.east)
		c.run("CREATE TABLE batch (lot int, id int, note text, PRIMARY KEY (lot, id))")
		s.runFor(2 * time.Second)
		others := slices.DeleteFunc(slices.Clone(s.east.disk.engine.newest()), func(row pair) bool { return keys.Key(row.key).Table()+1 <= keys.FirstUserTable })
		s.east.process.cores.Gateway.Sizes.WholeWrites = 0
		c.run("INSERT INTO batch SELECT 1, generate_series(1, 12), 'original'")
		s.runFor(2 * time.Second)
		s.within(time.Minute, "it has been moved", s.noStoreHasPieces)
		rows := slices.DeleteFunc(slices.Clone(s.east.disk.engine.newest()), func(row pair) bool { return !bytes.Contains(row.value, []byte("original")) })
		s.expect(len(rows) == 12, "the store has %d rows", len(rows))
		// A damaged store moves nothing, and stays damaged while it gets no copies.
		heal := s.dropAll(s.machines, s.machines, "copyReply")
		for _, m := range s.machines {
			m.disk.engine.rot(others[m.site].key)
			m.disk.engine.scrubbed = true
		}
		c.run("UPDATE batch SET note = 'second'")
		c.run("UPDATE batch SET note = 'third'")
		s.runFor(2 * time.Second)
		for _, m := range s.machines {
			for i := m.site; i < len(rows); i += len(siteNames) {
				m.disk.engine.rot(rows[i].key)
			}
			s.expect(m.disk.engine.Flush() == nil, "%s has flushed the links", m.id)
			m.kill() // Its replacement is lost, which may have had those rows already.
		}
		heal()
		s.startAll()
		s.within(time.Minute, "all stores are sound", func() bool { return !slices.ContainsFunc(s.machines, (*machine).hasBadBlocks) })
		for _, m := range s.machines {
			s.connect(m).run("DO $$ BEGIN IF (SELECT count(*) FROM batch WHERE note = 'third') <> 12 THEN RAISE 'wrong rows'; END IF; END $$")
		}
	}, withSQL)
}

// East alone can read one row, and has a bad piece of a large commit that wrote another, or that very row. The other sites have moved that commit.
func TestBadPieceThatOthersHaveMovedHidesNoRow(t *testing.T) {
	t.Parallel()
	for updated, want := range map[string]string{"id > 1": "original second second", "id < 3": "second second original"} {
		t.Run(updated, func(t *testing.T) { spoilMovedPiece(t, updated, want) })
	}
}

func spoilMovedPiece(t *testing.T, updated, want string) {
	isPiece := func(row pair) bool { return keys.Key(row.key).Table() == keys.PieceTable }
	script(t, func(s *stage) {
		c, others := s.connect(s.east), s.others(only(s.east))
		c.run("CREATE TABLE batch (lot int, id int, note text, PRIMARY KEY (lot, id))")
		s.runFor(2 * time.Second)
		elsewhere := slices.DeleteFunc(slices.Clone(s.east.disk.engine.newest()), func(row pair) bool { return keys.Key(row.key).Table()+1 <= keys.FirstUserTable })
		s.east.process.cores.Gateway.Sizes.WholeWrites = 0
		c.run("INSERT INTO batch SELECT 1, generate_series(1, 3), 'original'")
		s.runFor(2 * time.Second)
		s.within(time.Minute, "it has been moved", s.noStoreHasPieces)
		rows := slices.DeleteFunc(slices.Clone(s.east.disk.engine.newest()), func(row pair) bool { return !bytes.Contains(row.value, []byte("original")) })
		s.expect(len(rows) == 3, "the store has %d rows", len(rows))
		// A damaged store moves nothing, and stays damaged while it gets no copies.
		heal := s.dropAll(s.machines, s.machines, "copyReply")
		s.east.disk.engine.rot(elsewhere[0].key)
		s.east.disk.engine.scrubbed = true
		c.run("UPDATE batch SET note = 'second' WHERE %s", updated)
		s.runFor(2 * time.Second)
		s.within(time.Minute, "the others have moved the update", func() bool {
			return !slices.ContainsFunc(others, func(m *machine) bool { return slices.ContainsFunc(m.disk.engine.newest(), isPiece) })
		})
		s.expect(slices.ContainsFunc(s.east.disk.engine.newest(), isPiece), "east still has its pieces")
		for _, row := range s.east.disk.engine.newest() {
			if isPiece(row) {
				s.east.disk.engine.rot(row.key)
			}
		}
		for _, m := range others {
			m.disk.engine.rot(rows[0].key)
			m.disk.engine.scrubbed = true
		}
		s.expect(s.east.disk.engine.Flush() == nil, "east has flushed the link")
		s.east.kill() // Its replacement is lost, which may have had those rows already.
		heal()
		s.east.start()
		s.within(time.Minute, "all stores are sound", func() bool { return !slices.ContainsFunc(s.machines, (*machine).hasBadBlocks) })
		for _, m := range s.machines {
			s.connect(m).run("DO $$ BEGIN IF (SELECT string_agg(note, ' ' ORDER BY id) FROM batch) <> '%s' THEN RAISE 'wrong rows'; END IF; END $$", want)
		}
	}, withSQL)
}
