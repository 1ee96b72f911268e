package exec

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// A correlated subquery, a LATERAL one and the inner side of a nested loop each read for one outer row at a time, which is a round trip
// to a store for each. So the outer rows are made in batches, and what their lookups are going to read is fetched together.
// The lookups then run as ever, and cannot tell. See journal/forecasts.md.

// rowsPerTrip is about how many lookups can be forecast for the price of one that is not.
const rowsPerTrip = 16

// demand is how an Access has been used since the last batch of its outer rows. One in a branch that is seldom taken, or that
// is read ahead, is not worth a forecast.
type demand struct {
	uses, expect int
}

// Forecastable prepares an Access that runs for each row of another query, and reports whether a forecast can serve it.
func (a *Access) Forecastable(layout *Layout) bool {
	a.forecastable = len(a.Equal) > 0 && len(a.Lists) == 0 && a.Skips == nil && (a.Split == nil || a.Split.Router != nil)
	if a.forecastable {
		a.demand = layout.NewState()
	}
	return a.forecastable
}

// noteUse comes before a read of one prefix.
func (a *Access) noteUse(f *Frame, expect int) {
	if !a.forecastable {
		return
	}
	if d, watched := f.State[a.demand].(*demand); watched {
		d.uses, d.expect = d.uses+1, expect
	}
}

// expected is what one Access is going to read for a batch of rows.
type expected struct {
	access *Access
	demand
	// wanted says that the last batch has used it enough.
	wanted bool
	keys   []keys.Key
	spans  []keys.Span
}

// forecaster gathers that for some accesses.
type forecaster struct {
	all      []expected
	forecast txn.Forecast
	charged  int
}

func newForecaster(f *Frame, accesses []*Access) *forecaster {
	c := &forecaster{all: make([]expected, len(accesses))}
	for i, a := range accesses {
		c.all[i].access, f.State[a.demand] = a, &c.all[i].demand
	}
	return c
}

// add notes what the current row is going to read. An error in a key is left for the step that needs the key.
func (c *forecaster) add(f *Frame) {
	for i := range c.all {
		if e := &c.all[i]; e.wanted {
			_ = f.early(func() { e.add(f) })
		}
	}
}

func (e *expected) add(f *Frame) {
	a := e.access
	if a.Point() {
		e.keys = a.Keys(f, e.keys)
		return
	}
	values := a.evaluate(f)
	if values == nil {
		return
	}
	if prefix := a.keyOf(f.Run, nil, values); prefix != nil {
		if span, _, _, ok := a.span(f, prefix); ok {
			span.Table = a.partOf(prefix).ID()
			e.spans = append(e.spans, span)
		}
	}
}

// fetch takes one round trip for each access, and one more for the rows to which indexes lead.
func (c *forecaster) fetch(f *Frame) {
	var rows []keys.Key
	for i := range c.all {
		e := &c.all[i]
		if len(e.keys)+len(e.spans) == 0 {
			continue
		}
		if c.forecast == nil {
			c.forecast = f.Tx.Resources().NewForecast()
		}
		a := e.access
		found := func(value []byte) {
			if a.Index != nil {
				rows = append(rows, a.partOf(value).Table.own(value))
			}
		}
		f.Check(c.forecast.Rows(e.keys, found))
		f.Check(c.forecast.Scans(e.spans, txn.ScanOptions{Reverse: a.Reverse, Expect: e.expect}, found))
		e.keys, e.spans = e.keys[:0], e.spans[:0]
	}
	if c.forecast != nil {
		f.Check(c.forecast.Rows(rows, func([]byte) {}))
		c.charged = c.forecast.Bytes()
		f.charge(c.charged)
	}
}

// review follows a batch of so many rows, and returns the size of the next. That is 1 unless there is something to forecast.
func (c *forecaster) review(f *Frame, rows int) (size int) {
	size = min(max(4*rows, f.Shortcuts.FirstBatch), f.Shortcuts.MaxBatch)
	if c.charged > 0 {
		size = max(min(size, rows*(txn.MaxForecastBytes/2)/c.charged), 1)
	}
	c.drop(f)
	anyWanted := false
	for i := range c.all {
		e := &c.all[i]
		e.wanted, e.uses = e.uses*rowsPerTrip >= rows, 0
		anyWanted = anyWanted || e.wanted
	}
	if !anyWanted {
		return 1
	}
	return size
}

func (c *forecaster) drop(f *Frame) {
	if c.forecast != nil {
		c.forecast.Drop()
		f.charge(-c.charged)
		c.forecast, c.charged = nil, 0
	}
}
