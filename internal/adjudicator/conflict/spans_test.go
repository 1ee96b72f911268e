package conflict

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

func TestSpansTogetherGetTheVerdictOfTheirWorst(t *testing.T) {
	verdicts := map[Verdict]int{}
	for seed := range uint64(3000) {
		r, h := rand.New(rand.NewPCG(seed, 0)), NewHistory(start, 0)
		table := func() keys.Table { return keys.FirstUserTable + keys.Table(r.IntN(3)) }
		const writes, rows = 6, 200
		for i := range clock.Timestamp(writes) {
			h.Add(keys.Write{Op: keys.Update, Key: rowKey(table(), r.IntN(rows)), Value: []byte{byte(r.IntN(4))}}, start+1+i)
		}
		var reads []SpanRead
		want := Commit
		for range 1 + r.IntN(20) {
			first := r.IntN(rows)
			key := rowKey(table(), first)
			p := &Predicate{Span: keys.Span{Table: key.Table(), Start: key.Columns(), End: rowKey(key.Table(), first+r.IntN(20)).Columns()}}
			switch r.IntN(12) {
			case 0:
				p.Span.Start = nil
			case 1:
				p.Span.End = nil
			case 2:
				p.Span.Narrow, p.Span.Bucket = true, key.Bucket()
			}
			if r.IntN(2) == 0 {
				p.Match = func(_ keys.Key, value []byte) bool { return value[0] == 0 }
			}
			asOf := start + clock.Timestamp(r.IntN(writes))
			if r.IntN(100) == 0 {
				asOf = start - 1
			}
			reads, want = append(reads, SpanRead{p, asOf}), max(want, h.CheckSpan(p, asOf))
		}
		if verdicts[want]++; h.CheckSpans(reads) != want {
			t.Fatalf("seed %d: the verdict is not %v", seed, want)
		}
	}
	if min(verdicts[Commit], verdicts[Conflict], verdicts[TooOld]) < 100 {
		t.Errorf("the verdicts were too one-sided: %v", verdicts)
	}
}

func TestManyPredicatesShareOneBound(t *testing.T) {
	h, tried := NewHistory(start, 0), 0
	for row := range 1000 {
		h.Add(keys.Write{Op: keys.Update, Key: rowKey(keys.FirstUserTable, row), Value: []byte{}}, start+1)
	}
	never := &Predicate{Span: keys.Span{Table: keys.FirstUserTable}, Match: func(keys.Key, []byte) bool { tried++; return false }}
	reads := make([]SpanRead, 1000)
	for i := range reads {
		reads[i] = SpanRead{never, start}
	}
	if verdict := h.CheckSpans(reads); verdict != Conflict || tried > maxTriedInAll+1 {
		t.Errorf("it said %v after %d matches", verdict, tried)
	}
}
