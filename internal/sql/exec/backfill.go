package exec

import (
	"bytes"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/txn"
)

// Backfill fills a Build from the rows of a table.
type Backfill struct {
	Build
	From *Table
	// Each row is decoded into the slots from Row on, and Prepare makes the new row from it.
	Row     int
	Prepare Step
	// Unseen is that of Batches, for the rows of a Successor.
	Unseen func() bool
	// AnyOrder says that the Successor's rows do not depend on the order in which they are made, as serial numbers and hidden keys do.
	AnyOrder bool
	// Made, if not nil, gets the key that each row has in the Successor. It is for keys that cannot be computed again.
	Made map[string]keys.Key
}

// Batch is one transaction's share of a backfill.
type Batch struct {
	From Pass
	// Limit bounds its rows.
	Limit int
	// Repairs says that the pass is through the suspects. It must see all batches that have filled.
	Repairs bool
	// Unannounced is a timestamp at which no writer knew of the build. A row that is no newer has neither an entry nor a mark,
	// which spares looking for one.
	Unannounced clock.Timestamp
	// InPieces has it committed in pieces if the cluster takes any, and so at the pace that others' commits allow.
	InPieces bool
	// Hopeful has such a batch look for no duplicates in earlier ones. If it has any it conflicts, and must be made again without this.
	Hopeful bool
}

// All does all the filling.
func (b *Backfill) All(f *Frame) {
	opts, take := txn.ScanOptions{Mode: txn.Guard}, func(rows []recent.Row) {
		b.Add(f, rows)
		f.Meter.Add(monitor.Counts{Rows: len(rows)})
	}
	if b.Successor == nil {
		f.Meter.Begin(monitor.Progress{Phase: monitor.Indexing, Table: b.From.OID})
		f.inAnyOrder(b.From.ID, opts, take)
		return
	}
	f.Meter.Begin(monitor.Progress{Phase: monitor.Rewriting, Table: b.From.OID})
	f.BeginStatement()
	if b.AnyOrder {
		f.inAnyOrder(b.From.ID, opts, take)
	} else {
		new(Pass).advance(f.Run, b.From.ID, opts, 0, take)
	}
}

// Add puts some rows into a build in one transaction.
func (b *Backfill) Add(f *Frame, rows []recent.Row) { b.fill(f, rows, 0) }

// Run does a batch, and returns what is left and how many rows it has been through. The filling ends with the batch that
// leaves nothing of an undivided pass. So shares must be followed by a batch from a Pass that is Done.
func (b *Backfill) Run(f *Frame, batch Batch) (rest Pass, rows int) {
	if rest, rows = b.advance(f, batch); !batch.Repairs && rest.Done && rest.end == 0 {
		b.endFilling(f)
	}
	return rest, rows
}

func (b *Backfill) advance(f *Frame, batch Batch) (rest Pass, rows int) {
	rest = batch.From
	work := func() {
		if !batch.Repairs {
			rows = rest.advance(f.Run, b.From.ID, txn.ScanOptions{Expect: batch.Limit}, batch.Limit, func(rows []recent.Row) { b.fill(f, rows, batch.Unannounced) })
		} else if rest.Done = rest.Done || !b.repairs(); !rest.Done {
			rows = rest.advance(f.Run, b.Progress, txn.ScanOptions{Expect: batch.Limit}, batch.Limit, func(suspects []recent.Row) { b.repair(f, suspects) })
		}
	}
	v := f.Tx.Surveyor()
	if v == nil {
		work()
		return rest, rows
	}
	if batch.InPieces {
		v.UsePieces(b.repairs() && !batch.Repairs)
	}
	// No read needs a check. A key that is found absent is then written, and writes are checked. One that is found present is left to its writers.
	unrecorded := &Survey{Table: b.From.ID, Reads: []keys.Table{b.Progress}}
	if b.Index != nil {
		unrecorded.Fills = b.Index.Index.IDs()
	} else {
		unrecorded.Fills = b.Successor.Table.IDs()
	}
	if batch.InPieces && batch.Hopeful {
		// Marks are still read. Every row that a writer has added meanwhile has one, and would make the batch conflict.
		entries := slices.DeleteFunc(slices.Clone(unrecorded.Fills), func(id keys.Table) bool { return id == b.Progress })
		v.AssumeAbsent(entries, batch.Unannounced)
	}
	f.surveying(v, unrecorded, nil, work)
	return rest, rows
}

func (b *Backfill) load(f *Frame, row recent.Row) {
	b.From.decode(f, b.Row, nil, row.Key, row.Value)
	b.Prepare(f)
}

// entryOf returns a row's entry, which is empty if it has none. It is in the Run's buffer.
func (b *Backfill) entryOf(f *Frame, row recent.Row) keys.Key {
	b.load(f, row)
	b.Index.prepare(f, false, true)
	return f.entry
}

func (b *Backfill) fill(f *Frame, rows []recent.Row, unannounced clock.Timestamp) {
	if len(rows) > 1 && b.Successor != nil && !b.Unseen() {
		for one := range slices.Chunk(rows, 1) {
			b.fill(f, one, unannounced)
		}
		return
	}
	var reads []keys.Key
	// A successor's rows are made only once, since a default may draw from a sequence.
	var made buffer
	if w := b.Successor; w != nil {
		made.slots = Span(w.New, len(w.Table.Columns))
	}
	for _, row := range rows {
		reads = b.keys(f, row, row.Version > unannounced, reads)
		made.add(f)
	}
	defer made.reset(f)
	f.Prefetch(reads)
	for i, row := range rows {
		switch touched := row.Version > unannounced; {
		case b.repairs():
			b.fillUnmarked(f, row, touched)
			continue
		case !b.marks():
		case !touched:
			f.Write(keys.Insert, b.mark(row.Key), []byte{})
		case !b.claim(f, row.Key):
			continue
		}
		if b.Successor != nil {
			made.load(f, i)
		} else {
			b.load(f, row)
		}
		if b.reflect(f, false, true); b.Made != nil {
			b.Made[string(row.Key)] = b.Successor.Table.appendKey(nil, f.Slots[b.Successor.New:])
		}
	}
}

func (b *Backfill) fillUnmarked(f *Frame, row recent.Row, touched bool) {
	if entry := b.entryOf(f, row); len(entry) > 0 && (!touched || f.Get(entry, txn.Plain) == nil) {
		checkKeySize(entry, b.Index.Index.Name)
		f.Write(keys.Insert, entry, row.Key)
	}
}

// keys appends the keys that filling in a row is going to read.
func (b *Backfill) keys(f *Frame, row recent.Row, touched bool, list []keys.Key) []keys.Key {
	if b.marks() && touched {
		list = append(list, b.mark(row.Key))
	}
	switch {
	case b.Successor != nil:
		b.load(f, row)
		return b.Successor.Keys(f, list)
	case b.repairs() && touched, b.Index.Index.Unique:
		if entry := b.entryOf(f, row); len(entry) > 0 {
			return append(list, slices.Clone(entry))
		}
	}
	return list
}

// repair removes the entries of some suspects, if those are no longer their rows'. A suspect's value is its row's key.
func (b *Backfill) repair(f *Frame, suspects []recent.Row) {
	suspects = slices.DeleteFunc(suspects, func(s recent.Row) bool { return len(s.Key.Columns()) == 0 }) // the status
	var reads []keys.Key
	for i := range suspects {
		suspects[i].Key = suspects[i].Key.In(b.Index.Index.ID)
		reads = append(reads, suspects[i].Key)
	}
	f.Prefetch(reads)
	suspects, reads = slices.DeleteFunc(suspects, func(s recent.Row) bool { return f.Get(s.Key, txn.Plain) == nil }), nil
	for _, s := range suspects {
		reads = append(reads, b.From.own(s.Value))
	}
	f.Prefetch(reads)
	for _, s := range suspects {
		row := recent.Row{Key: s.Value, Value: f.Get(s.Value, txn.Plain)}
		if row.Value == nil || !bytes.Equal(b.entryOf(f, row), s.Key) {
			f.Write(keys.Delete, s.Key, nil)
		}
	}
}
