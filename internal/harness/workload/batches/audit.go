package batches

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/harness/workload/app"
)

// The clauses of the audit.
const (
	clauseItems    = "items"
	clauseChanges  = "changes"
	clauseVersions = "versions"
	clauseOutbox   = "outbox"
	clauseIndex    = "index"
)

const rowsPerScan = 50_000

// An item is the counters of a row, or what some transactions add to them. None ever falls.
type item struct{ version, edited, batched int64 }

func (i *item) add(other item) {
	*i = item{i.version + other.version, i.edited + other.edited, i.batched + other.batched}
}

func (i item) atMost(other item) bool {
	return i.version <= other.version && i.edited <= other.edited && i.batched <= other.batched
}

// events stands for a multiset of them.
type events struct{ count, hash int64 }

func (e *events) add(count, hash int64) { *e = events{e.count + count, e.hash + hash} }

// A state is what the tables hold.
type state struct {
	items  []item
	outbox events
}

// encode returns the outbox, and then the id and the counters of each item that was ever changed.
func (s state) encode() []int64 {
	opening := []int64{s.outbox.count, s.outbox.hash}
	for id, i := range s.items {
		if i != (item{}) {
			opening = append(opening, int64(id), i.version, i.edited, i.batched)
		}
	}
	return opening
}

func decode(opening []int64, size int64) state {
	s := state{make([]item, size), events{opening[0], opening[1]}}
	for f := range slices.Chunk(opening[2:], 4) {
		s.items[f[0]] = item{f[1], f[2], f[3]}
	}
	return s
}

// readState reads both tables, and reports the items that are wrong in themselves.
func readState(ctx context.Context, db app.DB, size int64, report app.Reporter) (state, error) {
	s := state{items: make([]item, size)}
	err := db.Each(ctx, int((size+rowsPerScan-1)/rowsPerScan), func(ctx context.Context, db app.DB, job int) error {
		first, end := int64(job)*rowsPerScan, min(size, int64(job+1)*rowsPerScan)
		sql := fmt.Sprintf(`SELECT id, version, attributes ->> 'edited', attributes ->> 'batched', score, category, attributes ->> 'name'
			FROM items WHERE id >= %d AND id < %d`, first, end)
		var found int64
		err := db.Scan(ctx, sql, func() { found = 0 }, func(r app.Row) {
			id, i := r.Int(0), item{r.Int(1), r.Int(2), r.Int(3)}
			if r.Int(4) != i.edited+i.batched || r.Int(5) != id%categories || r.Text(6) != "item "+r.Text(0) {
				report(clauseItems, "the columns of %q do not agree", r)
			}
			s.items[id] = i
			found++
		})
		if err == nil && found != end-first {
			report(clauseItems, "there are %d items from %d to %d", found, first, end-1)
		}
		return err
	})
	if err != nil {
		return s, err
	}
	return s, db.Scan(ctx, "SELECT "+eventColumns+" FROM outbox", func() { s.outbox = events{} }, func(r app.Row) { s.outbox.add(1, hashEvent(r)) })
}

// Audit implements app.App.
func (*App) Audit(ctx context.Context, db app.DB, h *app.History, report app.Reporter) (string, error) {
	size, err := app.ReadSize(ctx, db, sizeTable, 0)
	if err != nil {
		return "", err
	}
	closing, err := readState(ctx, db, size, report)
	if err != nil {
		return "", err
	}
	summary := fmt.Sprintf("%d items, %d events left, digest %08x", size, closing.outbox.count, uint32(app.Hash(closing.encode()...)))
	if h != nil {
		opening := decode(h.Opening, size)
		checkItems(opening.items, closing.items, h.Receipts, report)
		checkOutbox(opening.outbox, closing.outbox, h.Receipts, report)
		summary += fmt.Sprintf(", %d requests", len(h.Receipts))
	}
	return summary, db.Each(ctx, categories, func(ctx context.Context, db app.DB, category int) error {
		return checkIndex(ctx, db, category, closing.items, report)
	})
}

// checkItems makes sure that each item gained all that was acknowledged, and beyond that at most what is in doubt.
func checkItems(opening, closing []item, receipts []app.Receipt, report app.Reporter) {
	least, most := slices.Clone(opening), slices.Clone(opening)
	told := map[[2]int64]bool{}
	for _, r := range receipts {
		change := func(id int64, by item) {
			if most[id].add(by); !r.InDoubt {
				least[id].add(by)
			}
		}
		switch id, version := r.Facts[factItem], r.Facts[factVersion]; r.Kind {
		case edit:
			change(id, item{version: 1, edited: r.Facts[factPoints]})
			if !r.InDoubt && (told[[2]int64{id, version}] || version <= opening[id].version || version > closing[id].version) {
				report(clauseVersions, "edit %d was told version %d of item %d, which is another's, or not of this run", r.ID, version, id)
			}
			told[[2]int64{id, version}] = true
		case batch:
			for rank := range r.Facts[factCount] {
				change(itemAt(rank, int64(len(closing))), item{version: 1, batched: r.Facts[factPoints]})
			}
		}
	}
	for id, i := range closing {
		if !least[id].atMost(i) || !i.atMost(most[id]) {
			report(clauseChanges, "item %d has %+v, but its requests give from %+v to %+v", id, i, least[id], most[id])
		}
	}
}

// checkOutbox makes sure that each event was drained once or is left. Requests in doubt leave only bounds on the count.
func checkOutbox(opening, closing events, receipts []app.Receipt, report app.Reporter) {
	want := opening
	var mayAdd, mayTake int64
	for _, r := range receipts {
		switch {
		case r.Kind == edit && r.InDoubt:
			mayAdd++
		case r.Kind == edit:
			want.add(1, app.Hash(r.ID, r.Facts[factItem], r.Facts[factVersion]))
		case r.Kind == drain && r.InDoubt:
			mayTake += drainSize
		case r.Kind == drain:
			want.add(-r.Facts[factCount], -r.Facts[factEvents])
		}
	}
	if closing.count < want.count-mayTake || closing.count > want.count+mayAdd || mayAdd+mayTake == 0 && closing != want {
		report(clauseOutbox, "its %d events are not the %d that were added and not drained", closing.count, want.count)
	}
}

// checkIndex compares what the index gives for a category's changed items with what the table gave.
func checkIndex(ctx context.Context, db app.DB, category int, items []item, report app.Reporter) error {
	var got, want int64
	for id := category; id < len(items); id += categories {
		if score := items[id].edited + items[id].batched; score > 0 {
			want += app.Hash(int64(id), score)
		}
	}
	sql := fmt.Sprintf("SELECT id, score FROM items WHERE category = %d AND score > 0", category)
	err := db.Scan(ctx, sql, func() { got = 0 }, func(r app.Row) { got += app.Hash(r.Int(0), r.Int(1)) })
	if err == nil && got != want {
		report(clauseIndex, "looking up category %d gives other scores than its items have", category)
	}
	return err
}
