package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

func TestLayerIsLongOnlyIfNobodyPaysForThat(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, c := range map[string]struct {
		size         int
		scans, drops bool
		pinned       bool
		long         bool
	}{
		"busy":    {size: busyBytes, long: true},
		"light":   {size: 10},
		"scanned": {size: busyBytes, scans: true},
		"pinned":  {size: busyBytes, pinned: true},
		"drops":   {size: busyBytes, drops: true},
	} {
		r, status := newRig(t), &cluster.Status{}
		view := &cluster.View{Peers: []cluster.Peer{{Status: status}}}
		if first := r.commit(2*time.Second, view, keys.Write{Key: testKey(1), Value: []byte{1}}); c.pinned {
			status.Pins = []cluster.Pin{{Second: cluster.PinOf(first) - 1}}
		}
		r.env.Settle()
		r.commit(maxUnpinned+time.Second, view)
		r.env.Settle()
		l, writes := r.open(), []keys.Write{{Key: testKey(1), Value: make([]byte, c.size)}}
		if c.drops {
			writes = append(writes, keys.Write{Key: keys.Dropped(testTable + 1), Value: []byte{}})
		}
		for r.open() == l {
			at := r.commit(step, view, writes...)
			if c.scans {
				r.Scan(&Scan{Span: keys.Span{Table: testTable}, Buckets: keys.All, Limit: 10}, at)
			}
		}
		r.env.Settle()
		if length := float64(l.closed-l.opened-step/2) / float64(layerAge); length < 1 || length > mostLong+0.1 || c.long != (length > leastLong-0.1) {
			t.Errorf("%s: the layer lasted %v", name, l.closed-l.opened)
		}
	}
}

// Two layers have more versions in one partition than a walk takes at once, and the Engine has rows among them.
func TestVisitShowsEachRowOnce(t *testing.T) {
	r := newRig(t)
	write := func(after time.Duration) clock.Timestamp {
		writes := map[int]keys.Write{}
		for range 3 * newerAtOnce {
			n := r.random.IntN(8 * newerAtOnce)
			writes[n] = keys.Write{Key: binary.BigEndian.AppendUint16(testKey(1), uint16(n)), Value: [][]byte{nil, {}, {byte(len(r.states))}}[r.random.IntN(3)]}
		}
		return r.commit(after, &cluster.View{}, slices.Collect(maps.Values(writes))...)
	}
	write(2 * time.Second)
	r.env.Settle()
	snapshots := []clock.Timestamp{write(time.Millisecond), write(2 * time.Second), write(time.Millisecond), write(time.Millisecond)}
	for i, at := range snapshots {
		var got []recent.Row
		for rest := RangeOfBuckets(0, keys.Buckets-1); !rest.Empty(); {
			var refusal Refusal
			rest.From, refusal = r.Visit(rest, at, 5000<<(3*i), func(key keys.Key, version clock.Timestamp, value []byte) {
				got = append(got, recent.Row{Key: bytes.Clone(key), Version: version, Value: bytes.Clone(value)})
			})
			if refusal != Answered {
				t.Fatal("refused:", refusal)
			}
		}
		want := slices.DeleteFunc(recent.Newest(slices.Collect(maps.Values(r.states[at]))), func(row recent.Row) bool { return row.Value == nil })
		if !slices.EqualFunc(got, want, func(a, b recent.Row) bool {
			return bytes.Equal(a.Key, b.Key) && a.Version == b.Version && bytes.Equal(a.Value, b.Value)
		}) {
			t.Errorf("snapshot %d shows %d rows, which are not its %d", i, len(got), len(want))
		}
	}
	r.env.Settle()
}

// A batch tells PrefixOf what the key before has shown. A scan finds its prefix afresh, and the filters must have that one.
func TestNarrowScansFindWhatBatchesWrote(t *testing.T) {
	r := newRig(t)
	var firsts [][]byte
	var writes []keys.Write
	for n := range 3000 {
		first := binary.BigEndian.AppendUint16(bytes.Repeat([]byte{7}, []int{0, 2, 5, 9, maxPrefix}[n%5]), uint16(n))
		firsts = append(firsts, first)
		for second := range 2 {
			writes = append(writes, keys.Write{Key: append(keys.Append(nil, testTable, first), byte(second)), Value: []byte{1}})
		}
	}
	at := r.commit(2*time.Second, &cluster.View{}, writes...)
	r.env.Settle()
	for _, first := range firsts {
		span := keys.Span{Table: testTable, Start: first, End: keys.PrefixEnd(first), Narrow: true, Bucket: keys.BucketOf(first)}
		page, _ := r.Scan(&Scan{Span: span, Buckets: span.Buckets(), Limit: 100}, at)
		if len(page.Rows) < 2 {
			t.Fatalf("a scan for %x finds %d rows", first, len(page.Rows))
		}
	}
}
