package workload

import (
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"
)

// Millis is a wait in milliseconds. That of a request that never succeeded is infinite, which is
// null in JSON.
type Millis float64

func millis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

// Infinite reports whether the wait is that of a request that never succeeded.
func (m Millis) Infinite() bool { return math.IsInf(float64(m), 1) }

func (m Millis) String() string {
	if m.Infinite() {
		return "never"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m.Infinite() {
		return []byte("null"), nil
	}
	return []byte(m.String()), nil
}

// Waits sums up a set of waits.
type Waits struct {
	// Count includes the Failed, whose waits are infinite.
	Count  int64  `json:"count"`
	Failed int64  `json:"failed"`
	P50    Millis `json:"p50_ms"`
	P99    Millis `json:"p99_ms"`
	P999   Millis `json:"p999_ms"`
	Max    Millis `json:"max_ms"`
}

// Succeeded is the number of waits that ended.
func (w Waits) Succeeded() int64 { return w.Count - w.Failed }

// octaveBits splits each doubling of a wait into 128 buckets, so a percentile is at most 0.8% high.
const octaveBits = 7

// A histogram counts waits. Unlike percentiles, the histograms of a split run can be added up.
type histogram struct {
	// Counts[i] belongs to bucket First+i.
	First  int
	Counts []uint32
	Failed int64
	Max    time.Duration
}

func bucketOf(d time.Duration) int {
	micros := uint64(max(0, d.Microseconds()))
	shift := max(0, bits.Len64(micros)-octaveBits-1)
	return shift<<octaveBits + int(micros>>shift)
}

// bucketEnd is the least wait that is above a bucket.
func bucketEnd(bucket int) time.Duration {
	shift := max(0, bucket>>octaveBits-1)
	return time.Duration(bucket-shift<<octaveBits+1) << shift * time.Microsecond
}

// add counts a request that was settled after d.
func (h *histogram) add(d time.Duration, succeeded bool) {
	if succeeded {
		h.addTo(bucketOf(d), 1)
		h.Max = max(h.Max, d)
	} else {
		h.Failed++
	}
}

// addTo needs First to be zero, as it is but in a histogram that take returned.
func (h *histogram) addTo(bucket int, n uint32) {
	if missing := bucket + 1 - len(h.Counts); missing > 0 {
		h.Counts = append(h.Counts, make([]uint32, missing)...)
	}
	h.Counts[bucket] += n
}

func (h *histogram) merge(other histogram) {
	for i, n := range other.Counts {
		h.addTo(other.First+i, n)
	}
	h.Failed += other.Failed
	h.Max = max(h.Max, other.Max)
}

// take empties h, and returns what it held without the empty buckets at its low end.
func (h *histogram) take() histogram {
	taken := *h
	taken.First = max(0, slices.IndexFunc(h.Counts, func(n uint32) bool { return n > 0 }))
	taken.Counts = slices.Clone(h.Counts[taken.First:])
	*h = histogram{Counts: h.Counts[:0]}
	return taken
}

func (h *histogram) waits() Waits {
	w := Waits{Count: h.Failed, Failed: h.Failed}
	for _, n := range h.Counts {
		w.Count += int64(n)
	}
	if w.Count == 0 {
		return w
	}
	permille := func(p int64) Millis {
		rank := (w.Count*p + 999) / 1000
		for i, n := range h.Counts {
			if rank -= int64(n); rank <= 0 {
				return millis(min(bucketEnd(h.First+i), h.Max))
			}
		}
		return Millis(math.Inf(1))
	}
	w.P50, w.P99, w.P999, w.Max = permille(500), permille(990), permille(999), permille(1000)
	return w
}
