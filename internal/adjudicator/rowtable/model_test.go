package rowtable

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
)

// model is a table, and the database that it follows: a snapshot for each timestamp.
type model struct {
	*Table
	snapshots []map[string][]byte
	// written has the keys of each timestamp's small commit.
	written [][]keys.Key
	// readAt is the newest snapshot that has been read for the table.
	readAt clock.Timestamp
	// pieces are those of the open stage, which began at firstPiece.
	pieces     []keys.Write
	firstPiece clock.Timestamp
	// places go by the keys, and hinted counts the rows that they have given.
	places map[string]keys.Place
	hinted int
}

func newModel(limit int) *model {
	return &model{Table: New(0, limit), snapshots: []map[string][]byte{{}}, written: [][]keys.Key{nil}, places: map[string]keys.Place{}}
}

func (m *model) now() map[string][]byte { return m.snapshots[len(m.snapshots)-1] }

func (m *model) next(writes []keys.Write, small ...keys.Key) clock.Timestamp {
	now := maps.Clone(m.now())
	for _, w := range writes {
		now[string(w.Key)] = w.Value
	}
	m.snapshots, m.written = append(m.snapshots, now), append(m.written, small)
	return m.Through() + 1
}

func (m *model) commit(w keys.Write) {
	m.ApplyHashed([]keys.Write{w}, nil, []keys.Place{m.places[string(w.Key)]}, m.next([]keys.Write{w}, w.Key))
}

// seek gives a key the Place of another, which is mostly the same one. It keeps that for far longer than a batch would.
func (m *model) seek(key, as keys.Key) {
	l := keys.List{Room: 1}
	l.Add(as, nil)
	l.Hash()
	m.Seek(&l, 0, &m.lines)
	m.places[string(key)] = l.Notes[0].Place
}

// getListed is a call's look-up of a key that may have a Place.
func (m *model) getListed(key keys.Key) (value []byte, known bool) {
	hint := m.places[string(key)]
	if value = m.ValueAt(key, hint); value != nil {
		m.hinted++
		return value, true
	}
	return m.GetAt(key, key.Hash(), hint)
}

// stage commits a piece of one key.
func (m *model) stage(w keys.Write) {
	if slices.ContainsFunc(m.pieces, func(other keys.Write) bool { return bytes.Equal(other.Key, w.Key) }) {
		return
	}
	m.Stage([]keys.Write{w})
	if m.Advance(m.next(nil)); m.pieces == nil {
		m.firstPiece = m.Through()
	}
	m.pieces = append(m.pieces, w)
}

func (m *model) link() {
	link, all := new(staged.Link), new(staged.Keys)
	for _, w := range m.pieces {
		all.Add(staged.NewDigest([]keys.Write{w}))
		link.Tables = append(link.Tables, staged.Table{ID: w.Key.Table()})
	}
	m.Apply(nil, m.next(m.pieces))
	m.Link(link, all, m.firstPiece)
	m.pieces = nil
}

// cut makes up to so many commits void, but none that has been read.
func (m *model) cut(t *testing.T, depth int) {
	cut := max(m.Through()-clock.Timestamp(depth), m.readAt)
	if !m.Rewind(cut, slices.Values(slices.Concat(m.written[cut+1:]...))) {
		t.Fatalf("the table cannot be rewound: %v", m.Breach())
	}
	m.snapshots, m.written, m.pieces = m.snapshots[:cut+1], m.written[:cut+1], nil
	if err := m.Check(); err != nil {
		t.Fatalf("after a cut, %v", err)
	}
}

// lately returns the timestamp of a read of the stores, which trail the table.
func (m *model) lately(random *rand.Rand, lag int) clock.Timestamp {
	at := max(m.Through()-clock.Timestamp(lag+random.IntN(1<<random.IntN(7))), 0)
	m.readAt = max(m.readAt, at)
	return at
}

// unchangedFrom returns the least timestamp, from one on, since when a test has passed of every snapshot.
func (m *model) unchangedFrom(least clock.Timestamp, same func(map[string][]byte) bool) clock.Timestamp {
	at := m.Through()
	for at > least && same(m.snapshots[at-1]) && (len(m.voided) == 0 || at > m.voided[len(m.voided)-1].at) {
		at--
	}
	m.readAt = max(m.readAt, at)
	return at
}

func sameValue(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

// Fetches and scans come late, large commits are swept slowly, and cuts make commits of both sizes void.
func TestTableNeverContradictsTheDatabase(t *testing.T) {
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		limit, count, lag := MinBytes<<random.IntN(6), 10+random.IntN(150), 40*int(seed%2)
		m := newModel(limit)
		anyKey := func() keys.Key {
			n := random.IntN(count)
			if n%17 == 0 {
				return append(keyOf(cards, n), make([]byte, 10*n)...)
			}
			return keyOf([]keys.Table{cards, entries, keys.NameTable}[n%3], n)
		}
		hits := 0
		for step := range 1800 {
			key := anyKey()
			w, want := keys.Write{Op: keys.Op(1 + random.IntN(3)), Key: key}, m.now()[string(key)]
			if w.Op != keys.Delete {
				w.Value = bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(10)))
			}
			if n := random.IntN(16); n == 0 {
				m.seek(key, anyKey())
			} else if n < 6 {
				m.seek(key, key)
			}
			switch n := random.IntN(120); {
			case n < 40:
				m.commit(w)
			case n < 45:
				at, rows := m.lately(random, lag), make([]recent.Row, random.IntN(8))
				for i := range rows {
					rows[i].Key = anyKey()
					rows[i].Value = m.snapshots[at][string(rows[i].Key)]
				}
				if left := m.FillAll(rows, at); len(left) > 0 && at >= m.Horizon() {
					t.Fatalf("%d rows are left above the horizon", len(left))
				}
			case n < 55:
				at := m.lately(random, lag)
				m.Fill(key, m.snapshots[at][string(key)], at)
			case n < 58:
				m.BeginFilter(FilterID{Table: key.Table()})
			case n < 63:
				at := m.lately(random, lag)
				rows := rowsIn(m.snapshots[at], keys.Span{Table: key.Table()})
				m.ShowKeys(FilterID{Table: key.Table()}, rows, at, keys.All)
				m.Preload(rows, at)
			case n < 64:
				m.cut(t, random.IntN(5+lag))
			case n < 72:
				m.FillNewest(key, want, m.unchangedFrom(m.lately(random, lag), func(then map[string][]byte) bool { return sameValue(then[string(key)], want) }))
			case n < 79:
				m.stage(w)
			case n < 80:
				m.link()
			case n < 84:
				m.Sweep(1 + random.IntN(4))
			default:
				value, known := m.getListed(key)
				if _, plainly := m.get(key); known != plainly {
					t.Fatalf("seed %d, step %d: %x is known only with a hint, or only without", seed, step, key)
				}
				if known && !sameValue(value, want) {
					t.Fatalf("seed %d, step %d: %x has %x, and the table says %x", seed, step, key, want, value)
				}
				if known {
					hits++
				}
			}
		}
		if err := m.Check(); err != nil || hits == 0 || m.hinted == 0 || m.Usage().Bytes > limit {
			t.Fatalf("seed %d: %v, with %d hits and %d of %d bytes", seed, err, hits, m.Usage().Bytes, limit)
		}
	}
}

func TestTableThatWasFilledAboveACutIsNotRewound(t *testing.T) {
	key := keyOf(cards, 1)
	for name, fill := range map[string]func(*Table){
		"row":    func(table *Table) { table.Fill(key, []byte{1}, 9) },
		"absent": func(table *Table) { table.FillNewest(key, nil, 9) },
		"page":   func(table *Table) { table.Preload([]recent.Row{{Key: key, Value: []byte{1}}}, 9) },
		"span":   func(table *Table) { table.FillSpan(spanOf([]byte{7}), nil, 9) },
		"filter": func(table *Table) { table.ShowKeys(FilterID{Table: cards}, nil, 9, keys.All) },
	} {
		table := New(0, 1<<20)
		table.BeginFilter(FilterID{Table: cards})
		table.Advance(10)
		if fill(table); !table.Rewind(9, slices.Values([]keys.Key{})) || table.Rewind(8, slices.Values([]keys.Key{})) {
			t.Errorf("%s: the table must go back as far as that read, and no further", name)
		}
	}
}

func TestTableAnswersNothingAfterABreach(t *testing.T) {
	key, other := keyOf(cards, 1), keyOf(cards, 2)
	for want, breach := range map[error]func(*model){
		errAhead:     func(m *model) { m.through--; m.get(other) },
		errTwice:     func(m *model) { m.insert(used, other.Hash(), recent.Row{Key: other}, 0) },
		errTimeFalls: func(m *model) { m.Apply(nil, m.Through()) },
		errBornVoid: func(m *model) {
			m.stage(keys.Write{Op: keys.Delete, Key: other})
			m.link()
			m.FillNewest(other, []byte{1}, 0)
		},
	} {
		m, span := newModel(1<<20), spanOf([]byte{7})
		m.BeginFilter(FilterID{Table: cards})
		m.ShowKeys(FilterID{Table: cards}, nil, 0, keys.All)
		m.FillSpan(span, nil, 0)
		m.commit(keys.Write{Op: keys.Insert, Key: key, Value: []byte{1}})
		m.commit(keys.Write{Op: keys.Insert, Key: other, Value: []byte{1}})
		answers := func() [3]bool {
			_, row := m.get(key)
			_, absence := m.get(keyOf(cards, 3))
			_, knowledge := m.scan(span, 1)
			return [3]bool{row, absence, knowledge >= Vacant}
		}
		before := answers()
		if breach(m); m.Breach() != want || before != [3]bool{true, true, true} || answers() != [3]bool{} {
			t.Errorf("%v: it finds %v, and its answers go from %v to %v", want, m.Breach(), before, answers())
		}
	}
}
