package migrate

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
)

func TestOldFunctionsGetTheNamesOfNumericZones(t *testing.T) {
	c := catalog.Empty()
	c.Format = wire.Format9
	database := c.Databases[0].OID
	cases := []struct {
		name, zone, body, shown string
	}{
		{"reads", "9", "SELECT $1 AT TIME ZONE current_setting('TimeZone')", "<+09>-09"},
		{"casts", "-3.5", "SELECT $1::timestamp", "<-03:30>+03:30"},
		{"named", "Asia/Tokyo", "SELECT $1 AT TIME ZONE current_setting('TimeZone')", "Asia/Tokyo"},
	}
	for _, each := range cases {
		f := &catalog.Function{Body: each.body, Settings: []catalog.FunctionSetting{{Name: "TimeZone", Value: each.zone, Shown: each.zone}}}
		f.Name, f.Database = each.name, database
		c.Functions = append(c.Functions, f)
	}
	if !Changes(c, wire.Format10) {
		t.Error("transactions that are under way would not be aborted")
	}
	nameNumericZones(c)
	for i, each := range cases {
		if shown := c.Functions[i].Settings[0].Shown; shown != each.shown {
			t.Errorf("%s shows %q", each.name, shown)
		}
	}
}
