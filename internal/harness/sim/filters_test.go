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
