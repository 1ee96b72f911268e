package types

import "testing"

func TestNewZonesAreWithheld(t *testing.T) {
	for _, zones := range []Zones{FewerZones, MachineZones, OwnZones} {
		for zone, isNew := range map[string]bool{"IST": true, "art": true, "CET": false, "SGT": false, "Asia/Kolkata": false} {
			if _, err := zones.ParseText(Timestamptz, "2026-03-01 10:00 "+zone, nil); (err != nil) != (isNew && zones == FewerZones) {
				t.Errorf("%s gave %v by the zones %d", zone, err, zones)
			}
		}
	}
}
