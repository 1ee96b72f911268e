package node

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"strings"
	"time"

	"tidewater/internal/base/build"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/server/status"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

const (
	// The diary is written notesPerSample times a second, and the figures are posted once.
	notesPerSample = 4
	noteEvery      = time.Second / notesPerSample
	// maxKeyText bounds a hot key's name, which travels in every ping.
	maxKeyText = 40
)

func (n *node) report(p *process) *status.Report {
	r := status.New(n.Cluster.Name, p.board.View.Load())
	r.Events = n.diary.Events()
	if whole := p.board.Comparison.Load().Whole; whole != 0 {
		r.Verified = time.Unix(0, int64(whole)).UTC()
	}
	return r
}

func (n *node) statusJSON(p *process) []byte {
	text, _ := json.Marshal(n.report(p)) // A report is plain data.
	return text
}

// keepDiary posts the process's figures, and notes what becomes of the cluster, until ctx ends.
func (n *node) keepDiary(ctx context.Context, p *process) {
	ticker := time.NewTicker(noteEvery)
	defer ticker.Stop()
	m := meter{process: p, waits: &n.commitWaits, at: time.Now(), tally: n.commitWaits.tally(), catalog: catalog.Empty()}
	for tick := 1; ctx.Err() == nil; tick++ {
		r := status.Sketch(p.board.View.Load())
		n.diary.Note(time.Now(), r)
		if tick%notesPerSample == 0 {
			n.diary.Sample(time.Now(), r)
			figures := m.read(ctx)
			figures.Secrets, figures.Release = n.secrets(), build.Short()
			p.board.Figures.Store(figures)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// meter turns counters into the figures of the time since it was last read.
type meter struct {
	*process
	waits *waits

	at                            time.Time
	tally                         *tally
	commits, refused, adjudicated uint64
	// catalog names the hot keys. schema is its version.
	catalog *catalog.Catalog
	schema  []byte
}

func (m *meter) read(ctx context.Context) *cluster.Figures {
	last := *m
	m.at, m.tally = time.Now(), m.waits.tally()
	m.refused, m.adjudicated = m.Gateway.Counters.Refused.Load(), m.Adjudicator.Counters.Commits.Load()
	m.commits = m.Gateway.Counters.Commits.Load()
	rate := func(count float64) int { return int(math.Round(count / m.at.Sub(last.at).Seconds())) }
	f := &cluster.Figures{
		Commits: rate(float64(m.commits - last.commits)), Refused: rate(float64(m.refused - last.refused)),
		Median: m.tally.quantile(last.tally, 0.5), P99: m.tally.quantile(last.tally, 0.99),
		Connections: m.clients.Connections(), Lag: m.frontierLag(), Disputed: m.board.Comparison.Load().Disputed,
	}
	f.WrongCommits = int(m.Gateway.Counters.WrongCommits.Load())
	if ranges := m.Adjudicator.Counters.Ranges.Load(); ranges != nil {
		f.Ranges = *ranges
	}
	for i, hot := range m.Adjudicator.Hot.Top(status.MaxHotKeys) {
		writes := rate(hot.Share * float64(m.adjudicated-last.adjudicated))
		if writes == 0 {
			break
		}
		if i == 0 {
			m.readCatalog(ctx)
		}
		table, key := nameKey(m.catalog, hot.Key, maxKeyText)
		f.Hot = append(f.Hot, cluster.HotKey{Table: table, Key: key, Writes: writes})
	}
	return f
}

func (p *process) frontierLag() time.Duration {
	frontier := p.board.Store.Load().Frontier
	if frontier == 0 {
		return 0
	}
	return max(p.board.Clock.Now().Sub(frontier), 0)
}

func (m *meter) readCatalog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, noteEvery)
	defer cancel()
	// If it cannot be read just now, the last one will do.
	_ = m.Gateway.Peek(ctx, func(tx txn.Tx) error {
		schema, err := tx.Get(keys.SchemaVersion, txn.Plain)
		if err != nil || bytes.Equal(schema, m.schema) {
			return err
		}
		stored, err := catalog.Read(tx)
		if err != nil {
			return err
		}
		c, err := stored.Decode()
		if err == nil {
			m.catalog, m.schema = c, bytes.Clone(schema)
		}
		return err
	})
}

// nameKey returns the table or index of a key, and for a row with a primary key its columns, in about limit bytes at most.
func nameKey(c *catalog.Catalog, key keys.Key, limit int) (table, columns string) {
	for _, t := range c.Tables {
		for _, index := range t.Indexes {
			if index.ID == key.Table() || index.ByRow == key.Table() {
				return index.Name, "an index entry"
			}
		}
		if t.ID != key.Table() {
			continue
		}
		row := make([]types.Value, len(t.Columns))
		if codec, err := t.Codec(); err != nil || len(t.Key) == 0 || codec.DecodeWholeKey(row, key) != nil {
			return t.Name, "a row"
		}
		var parts []string
		for _, i := range t.Key {
			parts = append(parts, t.Columns[i].Name+" = "+types.Format(t.Columns[i].Type, row[i], time.UTC))
		}
		if columns = strings.Join(parts, ", "); len(columns) > limit {
			columns = strings.ToValidUTF8(columns[:limit], "") + "…"
		}
		return t.Name, columns
	}
	return "(system, or dropped)", "a row"
}
