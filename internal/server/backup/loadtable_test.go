package backup

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// The restore is interrupted after its first rows. Then the cluster's schema changes, and the restore is run again.
func TestOneTableGetsItsNameOnlyIfItIsWhole(t *testing.T) {
	public := catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}
	addEnum := func(c *catalog.Catalog) {
		c.Enums = append(c.Enums, &catalog.Enum{Namespace: public, OID: c.NewEnumOID(), Name: "mood", Labels: []catalog.Label{{OID: c.NewOID(), Name: "glad", Rank: "m"}}})
	}
	old := catalog.Empty()
	addEnum(old)
	old.Tables = []*catalog.Table{{ID: old.NewID(), Namespace: public, Name: "t", Key: []int{0}, Columns: []catalog.Column{{Name: "c", Type: old.Enums[0].Type()}}}}
	for name, c := range map[string]struct {
		change func(*catalog.Catalog)
		says   string
	}{
		"nothing":            {func(*catalog.Catalog) {}, ""},
		"it is dropped":      {func(c *catalog.Catalog) { c.Tables = nil }, ""},
		"it is rewritten":    {func(c *catalog.Catalog) { c.Tables[0].ID = c.NewID() }, "has been changed"},
		"it is another's":    {func(c *catalog.Catalog) { c.Tables[0].Owner = "clerk" }, "has been changed"},
		"it gets an index":   {func(c *catalog.Catalog) { c.Tables[0].Indexes = []*catalog.Index{{}} }, "has been changed"},
		"the name is taken":  {func(c *catalog.Catalog) { c.Views = []*catalog.View{{Namespace: public, Name: "back"}} }, "already exists"},
		"the enum is unlike": {func(c *catalog.Catalog) { c.Tables, c.Enums[0].Labels[0].Rank = nil, "n" }, "needs the type public.mood"},
	} {
		t.Run(name, func(t *testing.T) {
			server, mux := Server{Database: txntest.New(txntest.Options{})}, http.NewServeMux()
			mux.HandleFunc("/restore/table/{id}/{step}", server.RestoreTable)
			edit := func(change func(*catalog.Catalog)) {
				_, err := server.transact(t.Context(), txn.Options{}, func(tx txn.Tx) ([]byte, error) {
					c, err := readCatalog(tx, txn.Guard)
					must(t, err)
					change(c)
					return nil, publish(tx, c)
				})
				must(t, err)
			}
			restore := func(end error) error {
				m := image{&header{catalog: catalog.Encode(old)}, func(visit func(*batch) error) error {
					return errors.Join(visit(&batch{[]row{{keys.Append(nil, old.Tables[0].ID, []byte("k")), []byte("v")}}}), end)
				}}
				return restoreTable(t.Context(), serve(t, mux), m, Selection{Table: "T", As: "public.back"}, io.Discard)
			}
			edit(func(c *catalog.Catalog) { c.NewID(); c.NewEnumOID(); addEnum(c) })
			if err := restore(io.ErrClosedPipe); !errors.Is(err, io.ErrClosedPipe) {
				t.Fatalf("the interrupted restore gave %v", err)
			}
			edit(c.change)
			if err := restore(nil); (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
				t.Fatalf("got %v, and want %q", err, c.says)
			}
			edit(func(now *catalog.Catalog) {
				back := now.Table(public, "back")
				if (back != nil) != (c.says == "") || back != nil && (len(now.Tables) > 1 || len(now.Flaws()) > 0 || back.Columns[0].Type != now.Enums[0].Type()) {
					t.Errorf("the catalog is %s", catalog.Encode(now))
				}
			})
		})
	}
}

func TestOneTableDoesNotComeBackWithValuesThatNoQueryShowed(t *testing.T) {
	public := catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}
	for _, stale := range []string{"", "t", "part"} {
		c := catalog.Empty()
		for _, name := range []string{"t", "part"} {
			columns := []catalog.Column{{Name: "g", Generated: "1", Stale: name == stale}}
			c.Tables = append(c.Tables, &catalog.Table{ID: c.NewID(), OID: c.NewOID(), Namespace: public, Name: name, Columns: columns})
		}
		c.Tables[0].Partitioning, c.Tables[1].Bound = &catalog.Partitioning{}, &catalog.Bound{Of: c.Tables[0].OID}
		_, _, err := describeTable(image{header: &header{catalog: catalog.Encode(c)}}, Selection{Table: "t"})
		if (err == nil) != (stale == "") || err != nil && !strings.Contains(err.Error(), "computed as it was read") {
			t.Errorf("with a stale column in %q: %v", stale, err)
		}
	}
}
