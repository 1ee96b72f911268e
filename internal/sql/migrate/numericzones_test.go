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
	table := &catalog.Table{}
	table.Database = database
	c.Tables = append(c.Tables, table)
	cases := []struct {
		name, zone, body, shown string
		stale                   bool
	}{
		{"reads", "9", "SELECT $1 AT TIME ZONE current_setting('TimeZone')", "<+09>-09", true},
		{"casts", "-3.5", "SELECT $1::timestamp", "<-03:30>+03:30", false},
		{"named", "Asia/Tokyo", "SELECT $1 AT TIME ZONE current_setting('TimeZone')", "Asia/Tokyo", false},
	}
	for _, each := range cases {
		f := &catalog.Function{Body: each.body, Settings: []catalog.FunctionSetting{{Name: "TimeZone", Value: each.zone, Shown: each.zone}}}
		f.Name, f.Database = each.name, database
		c.Functions = append(c.Functions, f)
		table.Indexes = append(table.Indexes, &catalog.Index{Where: each.name + "(at) IS NULL"})
	}
	if !Changes(c, wire.Format10) {
		t.Error("transactions that are under way would not be aborted")
	}
	nameNumericZones(c)
	for i, each := range cases {
		if shown, stale := c.Functions[i].Settings[0].Shown, table.Indexes[i].Stale; shown != each.shown || stale != each.stale {
			t.Errorf("%s shows %q, and its index is set aside: %v", each.name, shown, stale)
		}
	}
}
