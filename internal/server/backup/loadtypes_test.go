package backup

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/server/status"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

var publicSchema = catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}

// restoreInto brings back the empty table t of one catalog into a cluster of some format, and returns that cluster's catalog.
func restoreInto(t *testing.T, old *catalog.Catalog, format wire.Format, prepare func(*catalog.Catalog)) (now *catalog.Catalog, _ error) {
	server, mux := Server{Database: txntest.New(txntest.Options{})}, http.NewServeMux()
	mux.HandleFunc("/restore/table/{id}/{step}", server.RestoreTable)
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(status.Report{Format: format})
	})
	edit := func(change func(*catalog.Catalog)) {
		_, err := server.transact(t.Context(), txn.Options{}, func(tx txn.Tx) ([]byte, error) {
			c, err := readCatalog(tx, txn.Guard)
			must(t, err)
			change(c)
			return nil, publish(tx, c)
		})
		must(t, err)
	}
	edit(prepare)
	m := image{&header{catalog: catalog.Encode(old)}, func(func(*batch) error) error { return nil }}
	err := restoreTable(t.Context(), serve(t, mux), m, Selection{Table: "t"}, io.Discard)
	edit(func(c *catalog.Catalog) { now = c })
	return now, err
}

func TestOneTableOfFormat11WaitsForTheUpgradeToBeFinalized(t *testing.T) {
	for name, c := range map[string]struct {
		column  catalog.Column
		dropped []types.DroppedColumn
		waits   bool
	}{
		"a text":                 {catalog.Column{Type: types.Text, Collation: "C"}, []types.DroppedColumn{{Kind: types.KindArray}}, false},
		"a language's collation": {catalog.Column{Type: types.Text, Collation: "sv-x-icu"}, nil, true},
		"a new type":             {catalog.Column{Type: types.XID8}, nil, true},
		"a dropped composite":    {catalog.Column{Type: types.Text}, []types.DroppedColumn{{Kind: types.KindRow}}, true},
	} {
		old := catalog.Empty()
		old.Tables = []*catalog.Table{{ID: old.NewID(), Namespace: publicSchema, Name: "t", Columns: []catalog.Column{c.column}, Dropped: c.dropped}}
		for _, format := range []wire.Format{wire.Format10, wire.Format11} {
			now, err := restoreInto(t, old, format, func(*catalog.Catalog) {})
			refused := err != nil && strings.Contains(err.Error(), "upgrade finalize")
			if want := c.waits && format < wire.Format11; refused != want || (len(now.Tables) == 0) != want {
				t.Errorf("%s, in format %d: %d tables, and %v", name, format, len(now.Tables), err)
			}
		}
	}
}

func TestOneTableGetsTheClustersOwnCompositeType(t *testing.T) {
	addTypes := func(c *catalog.Catalog) {
		mood := &catalog.Enum{Namespace: publicSchema, OID: c.NewEnumOID(), Name: "mood", Labels: []catalog.Label{{OID: c.NewOID(), Name: "glad", Rank: "m"}}}
		fields := []catalog.Column{{Name: "m", Type: mood.Type()}}
		c.Enums = append(c.Enums, mood, &catalog.Enum{Namespace: publicSchema, OID: c.NewEnumOID(), Name: "day", Fields: fields})
	}
	old := catalog.Empty()
	addTypes(old)
	old.Tables = []*catalog.Table{{ID: old.NewID(), Namespace: publicSchema, Name: "t", Columns: []catalog.Column{{Name: "c", Type: old.Enums[1].Type()}}}}
	for name, c := range map[string]struct {
		change func(*catalog.Catalog)
		fits   bool
	}{
		"nothing":                    {func(*catalog.Catalog) {}, true},
		"it is made anew":            {func(c *catalog.Catalog) { c.Enums[1].OID = c.NewEnumOID() }, true},
		"a field is renamed":         {func(c *catalog.Catalog) { c.Enums[1].Fields[0].Name = "n" }, false},
		"a field's label is renamed": {func(c *catalog.Catalog) { c.Enums[0].Labels[0].Name = "sad" }, false},
	} {
		now, err := restoreInto(t, old, wire.Format11, func(now *catalog.Catalog) { addTypes(now); c.change(now) })
		back, refused := now.Table(publicSchema, "t"), err != nil && strings.Contains(err.Error(), "needs the type public.day")
		if refused == c.fits || (back != nil) != c.fits || c.fits && back.Columns[0].Type != now.Enums[1].Type() {
			t.Errorf("%s: got %v, and the catalog is %s", name, err, catalog.Encode(now))
		}
	}
}
