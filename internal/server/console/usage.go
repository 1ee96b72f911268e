package console

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/monitor"
)

const (
	// shownRows bounds each of the page's tables. SQL has the rest.
	shownRows = 10
	// maxMeasured bounds the tables and indexes that the page measures, since each costs a few milliseconds.
	maxMeasured = 200
)

// Viewer is who looks at the page.
type Viewer uint8

// The viewers.
const (
	// Watcher has the privilege to see the nodes' status. It sees no statement's text and no client's address.
	Watcher Viewer = iota
	Superuser
)

func (v Viewer) sees(private string) string {
	if v == Superuser {
		return private
	}
	return ""
}

// Listing is the first rows of a list.
type Listing[Row any] struct {
	Rows []Row `json:"rows"`
	// Total is the length of the whole list. Missing are the nodes that it leaves out.
	Total   int              `json:"total"`
	Missing []cluster.NodeID `json:"missing,omitempty"`
}

func listing[Row any](rows []Row, missing []cluster.NodeID) Listing[Row] {
	return Listing[Row]{append([]Row{}, rows[:min(len(rows), shownRows)]...), len(rows), missing}
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1e3 }

// Statement is a monitor.Statement.
type Statement struct {
	Query     string  `json:"query"`
	User      string  `json:"user"`
	Calls     int64   `json:"calls"`
	Rows      int64   `json:"rows"`
	Reruns    int64   `json:"reruns"`
	Conflicts int64   `json:"conflicts"`
	Errors    int64   `json:"errors"`
	Share     float64 `json:"share_of_time"`
	Executing float64 `json:"mean_executing_ms"`
	Median    float64 `json:"median_ms"`
	P99       float64 `json:"p99_ms"`
}

// Statements returns those for which clients have waited longest in all.
func Statements(all *monitor.Statements, viewer Viewer) Listing[Statement] {
	total := time.Duration(1)
	for _, s := range all.List {
		total += s.Total
	}
	var rows []Statement
	for _, s := range all.List {
		rows = append(rows, Statement{
			Query: viewer.sees(s.Text), User: s.User, Calls: s.Calls, Rows: s.Rows, Reruns: s.Reruns, Conflicts: s.Conflicts, Errors: s.Errors,
			Share: float64(s.Total) / float64(total), Executing: millis((s.Total - s.Waited) / time.Duration(s.Calls)),
			Median: millis(s.Quantile(0.5)), P99: millis(s.Quantile(0.99)),
		})
	}
	return listing(rows, all.Missing)
}

// Clients are the connections of one user and application.
type Clients struct {
	User          string `json:"user"`
	Application   string `json:"application"`
	Active        int    `json:"active"`
	InTransaction int    `json:"idle_in_transaction"`
	Idle          int    `json:"idle"`
}

func (c Clients) count() int { return c.Active + c.InTransaction + c.Idle }

// Transaction is one that is open.
type Transaction struct {
	PID     uint32         `json:"pid"`
	Node    cluster.NodeID `json:"node"`
	User    string         `json:"user"`
	Address string         `json:"address"`
	State   string         `json:"state"`
	Wait    string         `json:"wait"`
	Age     float64        `json:"age_ms"`
	Query   string         `json:"query"`
}

// Connections sums up those of all nodes.
type Connections struct {
	Count   int                  `json:"count"`
	Clients Listing[Clients]     `json:"clients"`
	Oldest  Listing[Transaction] `json:"oldest"`
}

// SumUp returns who has the most connections, and the oldest transactions.
func SumUp(all *monitor.Connections, viewer Viewer) Connections {
	groups := map[[2]string]Clients{}
	var open []*monitor.Activity
	for i := range all.List {
		c := &all.List[i]
		group := groups[[2]string{c.User, c.Application}]
		switch c.State {
		case monitor.Active:
			group.Active++
		case monitor.Idle:
			group.Idle++
		default:
			group.InTransaction++
		}
		group.User, group.Application = c.User, c.Application
		groups[[2]string{c.User, c.Application}] = group
		if c.State != monitor.Idle {
			open = append(open, c)
		}
	}
	clients := slices.SortedFunc(maps.Values(groups), func(a, b Clients) int {
		return cmp.Or(b.count()-a.count(), cmp.Compare(a.User, b.User), cmp.Compare(a.Application, b.Application))
	})
	slices.SortFunc(open, func(a, b *monitor.Activity) int { return cmp.Compare(b.TransactionAge, a.TransactionAge) })
	oldest := Listing[Transaction]{Rows: []Transaction{}, Total: len(open)}
	for _, c := range open[:min(len(open), shownRows/2)] {
		_, wait := c.Wait.Event()
		oldest.Rows = append(oldest.Rows, Transaction{
			c.ID, c.Node, c.User, viewer.sees(c.Address.String()), c.State.String(), wait, millis(c.TransactionAge), viewer.sees(c.Query),
		})
	}
	return Connections{len(all.List), listing(clients, all.Missing), oldest}
}

// Table is one site's copy of a table.
type Table struct {
	Database   string `json:"database"`
	Name       string `json:"name"`
	Rows       int64  `json:"rows"`
	Bytes      int64  `json:"bytes"`
	IndexBytes int64  `json:"index_bytes"`
}

// Tables are the largest of the first Measured.
type Tables struct {
	Listing[Table]
	Measured int `json:"measured"`
}

// Measure returns the largest tables.
func Measure(ctx context.Context, m *monitor.Monitor, c *catalog.Catalog) (*Tables, error) {
	var rows []Table
	for room := maxMeasured; len(rows) < len(c.Tables) && room > 0; {
		t := c.Tables[len(rows)]
		ids := []keys.Table{t.ID}
		for _, index := range t.Indexes {
			ids = append(ids, index.ID)
		}
		sizes, err := m.Sizes(ctx, ids)
		if err != nil {
			return nil, err
		}
		row := Table{Name: t.Name, Rows: sizes[0].Rows, Bytes: sizes[0].Bytes}
		if t.Schema != "public" {
			row.Name = t.Schema + "." + t.Name
		}
		if d := c.Database(t.Database); d != nil {
			row.Database = d.Name
		}
		for _, size := range sizes[1:] {
			row.IndexBytes += size.Bytes
		}
		rows, room = append(rows, row), room-len(ids)
	}
	slices.SortStableFunc(rows, func(a, b Table) int { return cmp.Compare(b.Bytes+b.IndexBytes, a.Bytes+a.IndexBytes) })
	tables := &Tables{listing(rows, nil), len(rows)}
	tables.Total = len(c.Tables)
	return tables, nil
}
