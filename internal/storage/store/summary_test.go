package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// listing is a Summary that keeps a few rows as they are.
type listing struct {
	rows []recent.Row
	room int
}

func (l *listing) Rows() []recent.Row { return l.rows }

func (l *listing) Add(key keys.Key, value []byte) bool {
	l.rows = append(l.rows, recent.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	return len(l.rows) < l.room
}

func TestSummariesSeeEachRowOnce(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 0))
	span, present := keys.Span{Table: testTable, Start: []byte{1, 5}, End: []byte{6, 20}}, map[string]string{}
	check := func(at clock.Timestamp, want map[string]string) {
		got := map[string]string{}
		for part := (Part{Buckets: keys.All}); !part.Buckets.Empty(); {
			page, refusal := r.summarize(span, part, at, &listing{room: 1 + random.IntN(20)})
			if refusal != Answered {
				t.Fatal("refused:", refusal)
			}
			for _, row := range page.Rows {
				got[string(row.Key)] += string(row.Value)
			}
			page.Buckets = part.Buckets
			part = page.Rest(testTable)
		}
		maps.DeleteFunc(want, func(key, _ string) bool { return !span.Contains(keys.Key(key)) })
		if !maps.Equal(got, want) {
			t.Fatalf("the summaries have %q, and should have %q", got, want)
		}
	}
	last := r.commit(time.Second, &cluster.View{})
	for round := range 60 {
		before := maps.Clone(present)
		var writes []keys.Write
		for _, n := range random.Perm(8 * 30)[:25] {
			w := keys.Write{Key: append(testKey(n%8), byte(n/8))}
			if delete(present, string(w.Key)); random.IntN(3) > 0 {
				w.Value, present[string(w.Key)] = []byte{byte(round)}, string([]byte{byte(round)})
			}
			writes = append(writes, w)
		}
		at := r.commit(300*time.Millisecond, &cluster.View{}, writes...)
		r.env.Settle()
		check(last, before)
		check(at, maps.Clone(present))
		last = at
	}
}

func TestSampleIsSpreadOverAllOfABucket(t *testing.T) {
	const each = 5000
	r := newRig(t)
	for first := range 4 {
		var writes []keys.Write
		for n := range each {
			writes = append(writes, keys.Write{Key: binary.BigEndian.AppendUint16(testKey(first), uint16(n)), Value: bytes.Repeat([]byte{byte(n * 10 / each)}, 100)})
		}
		r.commit(2*time.Second, &cluster.View{}, writes...)
		r.env.Settle()
	}
	r.commit(2*time.Second, &cluster.View{})
	r.env.Settle()
	sample, tenths := r.Sample(testTable), [10]int{}
	for _, row := range sample.Rows {
		tenths[row.Value[0]]++
	}
	for _, count := range tenths {
		if count < sampleRows/15 || count > sampleRows/7 || sample.Total < 3.5*each || sample.Total > 4.5*each {
			t.Fatalf("of about %.0f rows, the sample has %v in each tenth", sample.Total, tenths)
		}
	}
}
