package app

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Weights draws indexes in proportion to their weight. It holds the running totals.
type Weights []float64

// With returns the weights with one more.
func (w Weights) With(weight float64) Weights {
	if len(w) > 0 {
		weight += w.Total()
	}
	return append(w, weight)
}

// Total is the sum of the weights.
func (w Weights) Total() float64 { return w[len(w)-1] }

// Draw returns an index.
func (w Weights) Draw(r *rand.Rand) int64 {
	i, _ := slices.BinarySearch(w, r.Float64()*w.Total())
	return int64(i)
}

// Zipf returns n weights by Zipf's law, the heaviest first. That of math/rand needs an exponent above 1.
func Zipf(n int64, exponent float64) (w Weights) {
	for rank := range n {
		w = w.With(math.Pow(float64(rank+1), -exponent))
	}
	return w
}
