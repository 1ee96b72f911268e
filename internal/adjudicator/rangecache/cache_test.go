package rangecache

import (
	"encoding/binary"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

const table = keys.FirstUserTable

func key(n uint32) keys.Key { return keys.Append(nil, table, binary.BigEndian.AppendUint32(nil, n)) }

func span(from, to uint32) keys.Span {
	return keys.Span{Table: table, Start: key(from).Columns(), End: key(to).Columns()}
}

func TestAnEntrySaysAsOfWhenItIs(t *testing.T) {
	var c Cache
	c.AddEmpty(span(10, 20), 100, 0)
	c.AddRows([]recent.Row{{Key: key(30), Value: []byte("ahead")}}, 200, 0)
	c.AddCurrent(&Range{Span: span(15, 18)}, []recent.Row{{Key: key(16), Value: []byte("old")}, {Key: key(19), Value: []byte("outside")}}, 0)
	for _, n := range []uint32{11, 16, 30} {
		c.Write(keys.Write{Key: key(n), Value: []byte("new")})
	}
	for _, want := range []struct {
		n     uint32
		value string
		asOf  clock.Timestamp
	}{{11, "", 100}, {19, "", 100}, {16, "new", Current}, {17, "", Current}, {30, "ahead", 200}} {
		if hit, ok := c.Get(key(want.n), 0); !ok || string(hit.Value) != want.value || hit.AsOf != want.asOf {
			t.Errorf("key %d is %q as of %d (%v), and should be %q as of %d", want.n, hit.Value, hit.AsOf, ok, want.value, want.asOf)
		}
	}
	if _, ok := c.Get(key(20), 0); ok {
		t.Error("it knows a key beyond all its ranges")
	}
	for _, n := range []uint32{11, 16, 30} {
		if _, ok := c.Get(key(n), Life); ok {
			t.Errorf("key %d has not expired", n)
		}
	}
}

func TestAFilterHidesRowsAndDoesNotDenyThem(t *testing.T) {
	var c Cache
	due := func(_ keys.Key, value []byte) bool { return string(value) == "due" }
	c.AddCurrent(&Range{Span: span(0, 9), Filter: []byte{1}, Match: due}, []recent.Row{{Key: key(1), Value: []byte("due")}}, 0)
	c.Write(keys.Write{Key: key(1), Value: []byte("done")})
	if hit, ok := c.Get(key(1), 0); ok {
		t.Errorf("a row that no longer matches is said to be %q", hit.Value)
	}
}

func TestARangeThatGrowsKeepsTheEndThatIsScanned(t *testing.T) {
	var c Cache
	r := &Range{Span: keys.Span{Table: table}, Reverse: true}
	c.AddCurrent(r, nil, 0)
	for n := range uint32(3 * maxRangeRows) {
		c.Write(keys.Write{Key: key(n), Value: []byte("row")})
	}
	_, first := c.Get(key(0), 0)
	last, _ := c.Get(key(3*maxRangeRows-1), 0)
	if len(r.Rows) > maxRangeRows || first || last.Value == nil {
		t.Errorf("it has %d rows; the first is known: %v; the last is %q", len(r.Rows), first, last.Value)
	}
	if c.Expire(idleLife); len(c.CurrentIn(r.Span)) > 0 {
		t.Error("it is kept although nobody scans it")
	}
}

func TestALargeCommitDropsTheRangesThatItMeets(t *testing.T) {
	var c Cache
	for range currentPerScope - 1 {
		c.AddCurrent(&Range{Span: span(0, 1<<20), Filter: []byte{1}}, nil, 0)
	}
	aside := &Range{Span: span(1<<20, 1<<21)}
	c.AddCurrent(aside, nil, 0)
	tried := 0
	for _, r := range c.CurrentIn(aside.Span) {
		r.Match = func(keys.Key, []byte) bool { tried++; return true }
	}
	var writes []keys.Write
	for n := range uint32(2000) {
		writes = append(writes, keys.Write{Key: key(n), Value: []byte("row")})
	}
	c.Write(writes...)
	if tried > updatesPerCommit {
		t.Errorf("one commit made %d updates", tried)
	}
	if left := c.CurrentIn(aside.Span); len(left) != 1 || left[0] != aside || c.count != 1 {
		t.Errorf("%d ranges are left, and %d are counted", len(left), c.count)
	}
}
