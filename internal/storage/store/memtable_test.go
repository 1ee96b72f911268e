package store

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// Reads come between the writes, so they meet partitions that are sorted in part. Keys differ early, late, or only in length.
func TestMemtableAgreesWithAList(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		columns := func() []byte {
			c := make([]byte, []int{0, 7, 10, 20}[random.IntN(1+int(seed%4))])
			for range random.IntN(4) {
				c = append(c, "\x00\x01\x80\xff"[random.IntN(4)])
			}
			return c
		}
		key := func() keys.Key {
			return partitionKey(keys.Bucket(random.IntN(2)), testTable+keys.Table(random.IntN(2)*shortcutTables), columns())
		}
		m := newMemtable()
		var all []recent.Row
		newest := func(upTo clock.Timestamp, wanted func(keys.Key) bool) []recent.Row {
			rows := slices.DeleteFunc(slices.Clone(all[:upTo]), func(row recent.Row) bool { return !wanted(row.Key) })
			slices.Reverse(rows)
			slices.SortStableFunc(rows, func(a, b recent.Row) int { return bytes.Compare(a.Key, b.Key) })
			return slices.CompactFunc(rows, func(a, b recent.Row) bool { return bytes.Equal(a.Key, b.Key) })
		}
		expect := func(what string, got, want []recent.Row) {
			if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: %s gives\n%v, want\n%v", seed, what, got, want)
			}
		}
		for version := clock.Timestamp(1); version < 2000; version++ {
			row := recent.Row{Key: key(), Version: version, Value: [][]byte{nil, {}, {byte(version)}}[random.IntN(3)]}
			m.add(row.Key, version, row.Value)
			if all = append(all, row); random.IntN(1+int(seed)) > 0 {
				continue
			}
			k, upTo := key(), version-clock.Timestamp(random.IntN(2)*random.IntN(int(version)))
			var got []recent.Row
			if row, found := m.get(k, upTo); found {
				got = append(got, row)
			}
			expect("a get", got, newest(upTo, func(other keys.Key) bool { return bytes.Equal(k, other) }))
			span := keys.Span{Table: k.Table(), Start: columns(), End: columns(), Narrow: true, Bucket: k.Bucket()}
			expect("a scan", recent.Newest(m.appendSpan(nil, span, span.Bucket, upTo)), newest(upTo, span.Contains))
		}
		var latest []recent.Row
		for r := range m.latest() {
			latest = append(latest, r.row())
		}
		expect("latest", latest, newest(clock.Timestamp(len(all)), func(keys.Key) bool { return true }))
	}
}
