package backup

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/server/admin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// target is a cluster that tables are restored into.
type target struct {
	Server
	t      *testing.T
	client *admin.Client
}

func newTarget(t *testing.T) target {
	server, mux := Server{Database: txntest.New(txntest.Options{}), Epoch: firstEpoch}, http.NewServeMux()
	mux.HandleFunc("/restore/table/{id}/{step}", server.RestoreTable)
	mux.HandleFunc("/restore/count", server.Count)
	return target{server, t, serve(t, mux)}
}

func (s target) edit(change func(*catalog.Catalog)) {
	_, err := s.transact(s.t.Context(), txn.Options{}, func(tx txn.Tx) ([]byte, error) {
		c, err := readCatalog(tx, txn.Guard)
		must(s.t, err)
		change(c)
		return nil, publish(tx, c)
	})
	must(s.t, err)
}

// restore brings back the table t, of a backup that has one batch for each row. Each holds the OID of the first table.
func (s target) restore(c *catalog.Catalog, history History, as string, rows ...keys.Key) error {
	m := image{&header{catalog: catalog.Encode(c), history: history}, func(visit func(*batch) error) error {
		for _, key := range rows {
			must(s.t, visit(&batch{[]row{{key, exec.NewTable(c.Tables[0]).Codec.AppendValue(nil, []types.Value{types.NewInt(int64(c.Tables[0].OID))})}}}))
		}
		return nil
	}}
	return restoreTable(s.t.Context(), s.client, m, Selection{Table: "t", As: as}, io.Discard)
}

func (s target) table(name string) (t *catalog.Table) {
	s.edit(func(c *catalog.Catalog) { t = c.Table(public, name) })
	return t
}

var public = catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}

// withTables returns a catalog whose tables have one column.
func withTables(column types.Type, names ...string) *catalog.Catalog {
	c := catalog.Empty()
	for _, name := range names {
		c.Tables = append(c.Tables, &catalog.Table{ID: c.NewID(), OID: c.NewOID(), Namespace: public, Name: name, Columns: []catalog.Column{{Name: "c", Type: column}}})
	}
	return c
}

func TestPartitionsThatShareHiddenKeysKeepAllTheirRows(t *testing.T) {
	c, s := withTables(types.Int4, "t", "one", "two"), newTarget(t)
	s.edit(func(*catalog.Catalog) {})
	c.Tables[0].Partitioning = &catalog.Partitioning{}
	var rows []keys.Key
	for _, partition := range c.Tables[1:] {
		partition.Bound = &catalog.Bound{Of: c.Tables[0].OID}
		rows = append(rows, keys.Append(nil, partition.ID, make([]byte, 16)))
	}
	must(t, s.restore(c, 0, "", rows...))
	if found, err := askForCount(t.Context(), s.client, fmt.Sprint("/restore/count?table=", uint32(s.table("t").ID))); found != len(rows) || err != nil {
		t.Errorf("%d of %d rows are there: %v", found, len(rows), err)
	}
}

func TestTableThatLacksRowsGetsNoName(t *testing.T) {
	c, s := withTables(types.Int4, "t"), newTarget(t)
	s.edit(func(*catalog.Catalog) {})
	twice := keys.Append(nil, c.Tables[0].ID, make([]byte, 16))
	if err := s.restore(c, 0, "", twice, twice); !strings.Contains(fmt.Sprint(err), "2 rows and index entries were sent, and the cluster has 1") || s.table("t") != nil {
		t.Errorf("it gave %v", err)
	}
}

func TestRowsOfManyTablesAreCounted(t *testing.T) {
	s, sent := newTarget(t), tally{}
	node := httptest.NewUnstartedServer(http.HandlerFunc(s.Count))
	node.Config.MaxHeaderBytes = 32 << 10
	node.Start()
	defer node.Close()
	client, err := admin.NewClient(admin.Target{URL: node.URL})
	must(t, err)
	for i := range keys.Table(10_000) {
		sent[keys.LastLoneTable-i] = 0
	}
	must(t, sent.compare(t.Context(), client, io.Discard))
}

func TestTableThatWouldMisleadIsRefused(t *testing.T) {
	own, other := historyOf(firstEpoch()), historyOf(firstEpoch())+1
	published := func(c *catalog.Catalog) {
		c.Publications = []*catalog.Publication{{OID: c.NewOID(), Namespace: catalog.Namespace{Database: public.Database}, Name: "p", AllTables: true}}
	}
	having := func(names ...string) func(*catalog.Catalog) {
		return func(c *catalog.Catalog) { *c = *withTables(types.Int4, names...) }
	}
	unpopulated := withTables(types.Int4, "t")
	unpopulated.Tables[0].Unpopulated = true
	for name, c := range map[string]struct {
		backup   *catalog.Catalog
		history  History
		cluster  func(*catalog.Catalog)
		as, says string
	}{
		"published under its name":  {withTables(types.Int4, "t"), own, published, "", "subscribers would silently lack"},
		"published under a new one": {withTables(types.Int4, "t"), own, published, "u", "<nil>"},
		"unpopulated":               {unpopulated, own, having(), "", "had not been populated"},
		"OIDs of another cluster":   {withTables(types.Regclass, "scratch", "t"), other, having("cards", "scratch"), "", "means something else"},
		"OIDs of a restored one":    {withTables(types.Regclass, "scratch", "t"), other, having("scratch", "renamed"), "u", "<nil>"},
		"OIDs of its own":           {withTables(types.Regclass, "scratch", "t"), own, having("renamed"), "", "<nil>"},
	} {
		s := newTarget(t)
		s.edit(c.cluster)
		row := keys.Append(nil, c.backup.Table(public, "t").ID, make([]byte, 16))
		if err := s.restore(c.backup, c.history, c.as, row); !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("%s: got %v, and want %q", name, err, c.says)
		}
	}
}

// The restore is interrupted after its first rows. Then the cluster's schema changes, and the restore is run again.
func TestOneTableGetsItsNameOnlyIfItIsWhole(t *testing.T) {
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
			target := newTarget(t)
			edit := target.edit
			restore := func(end error) error {
				m := image{&header{catalog: catalog.Encode(old)}, func(visit func(*batch) error) error {
					return errors.Join(visit(&batch{[]row{{keys.Append(nil, old.Tables[0].ID, []byte("k")), []byte("v")}}}), end)
				}}
				return restoreTable(t.Context(), target.client, m, Selection{Table: "T", As: "public.back"}, io.Discard)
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
