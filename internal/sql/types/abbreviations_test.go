package types

import "testing"

func TestNewZonesAreWithheld(t *testing.T) {
	upgrading := true
	WithholdNewZones(func() bool { return upgrading })
	for _, upgrading = range []bool{true, false} {
		for zone, isNew := range map[string]bool{"IST": true, "art": true, "CET": false, "SGT": false, "Asia/Kolkata": false} {
			if _, err := ParseText(Timestamptz, "2026-03-01 10:00 "+zone, nil); (err != nil) != (isNew && upgrading) {
				t.Errorf("%s gave %v; during an upgrade: %v", zone, err, upgrading)
			}
		}
	}
}
