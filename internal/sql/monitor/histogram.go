package monitor

import (
	"math/bits"
	"time"

	"tidewater/internal/base/wire"
)

// A histogram has slotsPerOctave slots for each doubling of a time, from histogramUnit to about two minutes.
const (
	octaveBits     = 3
	slotsPerOctave = 1 << octaveBits
	histogramSlots = 21 * slotsPerOctave
	histogramUnit  = 16 * time.Microsecond
)

// histogram counts times. Unlike a percentile, it can be added to another node's.
type histogram [histogramSlots]int64

func slotOf(d time.Duration) int {
	units := uint64(max(d, 0) / histogramUnit)
	shift := max(bits.Len64(units)-octaveBits-1, 0)
	return min(shift*slotsPerOctave+int(units>>shift), histogramSlots-1)
}

func slotStart(slot int) time.Duration {
	shift := max(slot/slotsPerOctave-1, 0)
	return time.Duration(slot-shift*slotsPerOctave) << shift * histogramUnit
}

// quantile takes the times in a slot to be spread evenly.
func (h *histogram) quantile(q float64) time.Duration {
	var total int64
	for _, count := range h {
		total += count
	}
	rank := q * float64(total)
	for slot, count := range h {
		if count > 0 && rank <= float64(count) {
			width := slotStart(slot+1) - slotStart(slot)
			return slotStart(slot) + time.Duration(float64(width)*rank/float64(count))
		}
		rank -= float64(count)
	}
	return 0
}

// Fields implements wire.Value. It leaves out the empty slots at both ends, which are nearly all.
func (h *histogram) Fields(c *wire.Codec) {
	first, end := uint8(0), uint8(histogramSlots)
	for first < end && h[first] == 0 {
		first++
	}
	for first < end && h[end-1] == 0 {
		end--
	}
	wire.Int(c, &first)
	wire.Int(c, &end)
	for slot := first; slot < min(end, histogramSlots); slot++ {
		wire.Int(c, &h[slot])
	}
}
