package txntest

import (
	"cmp"
	"math"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
	"tidewater/internal/txn"
)

// resources are those of a tx.
type resources struct {
	*Database
	tx *tx
}

func (t *tx) Resources() txn.Resources { return resources{t.db, t} }

func (r resources) WorkMemory() int { return cmp.Or(r.opts.WorkMemory, math.MaxInt) }

func (r resources) KeepHere() { r.tx.keptHere = true }

func (r resources) Sample(table keys.Table) *store.Sample {
	if r.opts.Scale == nil {
		return nil
	}
	rows := r.tx.visible(keys.Span{Table: table}, txn.Present)
	return &store.Sample{Rows: rows, Total: float64(len(rows)) * r.opts.Scale(table)}
}

// summarized leaves the first row as it is, and puts so many packed ones in the place of the others.
func (t *tx) summarized(rows []recent.Row, opts txn.ScanOptions) (all []recent.Row, packed int) {
	const rowsPerStore = 13
	if t.db.opts.Summarize == nil || opts.Summarizer == nil || len(rows) == 0 {
		return rows, 0
	}
	program := opts.Summarizer.Program()
	if program == nil {
		return rows, 0
	}
	for part := range slices.Chunk(rows[1:], rowsPerStore) {
		summary := t.db.opts.Summarize(program)
		for _, r := range part {
			summary.Add(r.Key, r.Value)
		}
		all = append(summary.Rows(), all...)
	}
	return slices.Insert(all, 0, rows[0]), len(all)
}

// forecast keeps nothing, but shows what a gateway's would.
type forecast struct{ tx *tx }

func (resources) HasBucket(keys.Bucket) bool { return false }

func (r resources) NewForecast() txn.Forecast { return forecast{r.tx} }

func (f forecast) Scans(spans []keys.Span, _ txn.ScanOptions, found func([]byte)) error {
	for _, span := range spans {
		for _, r := range f.tx.visible(span, txn.Present) {
			found(r.Value)
		}
	}
	return nil
}

func (f forecast) Rows(wanted []keys.Key, found func([]byte)) error {
	for _, key := range wanted {
		if value, _ := f.tx.Get(key, txn.Unchecked); value != nil {
			found(value)
		}
	}
	return nil
}

func (forecast) Bytes() int { return 0 }
func (forecast) Drop()      {}
