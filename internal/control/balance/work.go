package balance

import "tidewater/internal/base/keys"

// Work is the share of one adjudicator's time that each bucket takes.
type Work [keys.Buckets]float64

func (w *Work) total() float64 { return w.in(keys.All) }

func (w *Work) in(buckets keys.Set) (sum float64) {
	for bucket := range buckets.Each() {
		sum += w[bucket]
	}
	return sum
}

func (w *Work) heaviest(ranges []keys.Set) (most float64) {
	for _, r := range ranges {
		most = max(most, w.in(r))
	}
	return most
}

// Divide returns so many ranges of consecutive buckets, none of them empty, whose work is as even as can be.
// Buckets are hashes, so no other way of grouping them would make fewer transactions span.
func (w *Work) Divide(count int) []keys.Set {
	// Every bucket counts for a little, so that with no work the ranges are of one size.
	even := *w
	least := max(w.total(), 1) / keys.Buckets / 64
	for bucket := range even {
		even[bucket] += least
	}
	ranges, left, next := make([]keys.Set, count), even.total(), 0
	for i := range ranges {
		after := count - 1 - i
		share, taken := left/float64(after+1), 0.0
		for ; next < keys.Buckets-after; next++ {
			if overshoots := taken > 0 && taken+even[next]/2 > share; overshoots && after > 0 {
				break
			}
			ranges[i].Add(keys.Bucket(next))
			taken += even[next]
		}
		left -= taken
	}
	return ranges
}
