package conflict

import (
	"encoding/binary"
	"runtime"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

func allocated() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

func TestABusyHistoryGetsItsMemoryFromAnotherThread(t *testing.T) {
	const sweep, writesPerSweep, warmUp = 20 * time.Millisecond, 5000, time.Second
	h, ts, key, value := NewHistory(start, 0), start, keys.Append(nil, keys.FirstUserTable, make([]byte, 8)), make([]byte, 100)
	keyOf := func(ts clock.Timestamp) keys.Key {
		binary.BigEndian.PutUint64(key.Columns(), uint64(ts))
		return key
	}
	var own, others uint64
	for now := sweep; now < 3*warmUp; now += sweep {
		if now == warmUp {
			own, others = 0, 0
		}
		began := allocated()
		for range writesPerSweep {
			ts++
			h.Add(keys.Write{Key: keyOf(ts), Value: value}, ts)
		}
		h.Age(now, start)
		work, done := h.Prepare(now)
		prepared := allocated()
		if own += prepared - began; work != nil {
			work()
			done()
			others += allocated() - prepared
		}
	}
	if own > others/100 {
		t.Errorf("the deciding thread allocated %d bytes, and others %d", own, others)
	}
	for written := start + 1; written <= ts; written += 97 {
		if _, verdict := h.CheckKey(keyOf(written), keyOf(written).Hash(), written-1, keys.Whole); verdict != Conflict {
			t.Fatalf("the verdict on the write at %d is %v", written, verdict)
		}
	}
}
