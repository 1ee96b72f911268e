package fault

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"

	"tidewater/internal/base/uncached"
)

const sector = 512

// overwrite is a write that has not been synced, by the bytes that it has replaced.
type overwrite struct {
	offset int64
	old    []byte
}

// tear leaves what a disk may have of a file, given its ledger. The file has any length from the last synced one on. Any of the writes
// have landed, or any of their pages or sectors. One page that they touch, or one sector of it, may be garbage.
func tear(path string, ledger []byte, random *rand.Rand) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	size := info.Size()
	synced := min(int64(order.Uint64(ledger)), size)
	var writes []overwrite
	if size > synced {
		writes = append(writes, overwrite{synced, make([]byte, size-synced)}) // The appends, which keep no record.
	}
	for records := ledger[order.Uint64(ledger[8:]):order.Uint64(ledger[16:])]; len(records) > 0; {
		end := recordHead + order.Uint64(records[8:])
		if end > recordHead {
			writes = append(writes, overwrite{int64(order.Uint64(records)), records[recordHead:end]})
		}
		records = records[end:]
	}
	if len(writes) == 0 {
		return nil
	}

	put := func(data []byte, offset int64) {
		_, failure := f.WriteAt(data, offset)
		err = errors.Join(err, failure)
	}
	for _, w := range slices.Backward(writes) {
		share, unit := oneOf(random, 0, 0.5, 1), oneOf[int64](random, sector, uncached.Page)
		for at, end := w.offset, w.offset+int64(len(w.old)); at < end; at = (at/unit + 1) * unit {
			if random.Float64() < share {
				put(w.old[at-w.offset:min((at/unit+1)*unit, end)-w.offset], at)
			}
		}
	}
	if w, unit := oneOf(random, writes...), oneOf[int64](random, 0, 0, sector, uncached.Page); unit > 0 {
		garbage := make([]byte, unit)
		for i := range garbage {
			garbage[i] = byte(random.Uint32())
		}
		page := (w.offset + random.Int64N(int64(len(w.old)))) / uncached.Page * uncached.Page
		put(garbage, page+random.Int64N(uncached.Page/unit)*unit)
	}
	return errors.Join(err, f.Truncate(oneOf(random, synced, size, synced+random.Int64N(size-synced+1))))
}

func oneOf[T int64 | float64 | overwrite](random *rand.Rand, choices ...T) T {
	return choices[random.IntN(len(choices))]
}
