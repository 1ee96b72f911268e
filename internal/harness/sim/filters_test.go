package sim

import (
	"testing"
	"time"
)

// The smallest table of rows has Bloom filters for about 220 keys, so the first claims are left with only an outline.
func TestClaimsOfARetiredLayerAreStillFound(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		m := s.caller(s.east)
		s.probeClaims(m, 0, 24)
		s.runFor(time.Second)
		for row := range uint8(240) {
			s.commit(s.east, step{kind: claim, row: row})
		}
		s.commit(s.east, step{kind: claim, row: 255}) // The highest key would otherwise answer.
		s.expect(s.probeClaims(m, 240, 255) <= 1, "the filter still knows new keys")
		s.expect(s.probeClaims(m, 30, 31) == 1, "an old one is fetched")
		s.probeClaims(m, 31, 100) // The checks hold each answer against the order.
	}, fourNodes, leastRows)
}

// The claims are more than a filter can take. So nobody reads them: the stores' outline says that later ones are new.
func TestFilterOfRisingKeysIsReadyWithoutAScan(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var claims []step
		for row := range uint8(200) {
			claims = append(claims, step{kind: claim, row: row})
		}
		s.commit(s.east, claims...)
		for _, m := range s.machines {
			m.kill()
		}
		s.startAll()
		s.within(20*time.Second, "all serve again", s.allServe)
		s.runFor(5 * time.Second)
		m := s.caller(s.west)
		s.expect(s.probeClaims(m, 200, 216) >= 8, "the first new keys miss")
		s.runFor(time.Second)
		s.expect(s.probeClaims(m, 216, 236) == 0, "the adjudicator knows the next")
		s.expect(s.adjudicator().process.cores.Adjudicator.Counters.Rows.Scanned.Load() < 20, "it has not scanned the claims")

		s.adjudicator().kill()
		s.nextEpoch(time.Second)
		s.expect(s.probeClaims(m, 236, 255) == 0, "the standby knows them too")
		s.expect(s.probeClaims(m, 30, 31) == 1, "an old one is fetched")
		s.probeClaims(m, 190, 200) // The checks hold each answer against the order.
		s.startAll()
	}, fourNodes, leastRows)
}
