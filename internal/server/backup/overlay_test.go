package backup

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/keys"
)

// Pebble takes another path for a large batch, and the last write must win across several.
func TestOverlayKeepsTheLastOfManyWrites(t *testing.T) {
	o, err := newOverlay(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer o.close()
	const rows, size = 7, 4096
	key := func(i int) keys.Key { return append(keys.Append(nil, keys.FirstUserTable, nil), byte(i%rows)) }
	value := func(i int) []byte { return binary.BigEndian.AppendUint64(make([]byte, size), uint64(i)) }
	writes := 5 * overlayBatch / 2 / size
	for i := range writes {
		o.put([]keys.Write{{Op: keys.Update, Key: key(i), Value: value(i)}})
	}
	if err := o.settle(); err != nil {
		t.Fatal(err)
	}
	for i := writes - rows; i < writes; i++ {
		if got, err := o.get(key(i)); err != nil || !bytes.Equal(got, value(i)) {
			t.Errorf("write %d is not the last of its key (%v)", i, err)
		}
	}
}

// BenchmarkRollForward folds commits like a fare's: a card among 60 million, an account among 3,000, and a new entry.
// It says little with under several million, which fit in memory.
func BenchmarkRollForward(b *testing.B) {
	o, err := newOverlay(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer o.close()
	key := func(table keys.Table, id uint64) keys.Key {
		return keys.Append(nil, keys.FirstUserTable+table, binary.BigEndian.AppendUint64(nil, id))
	}
	for i := range uint64(b.N) {
		card, value := rand.Uint64N(60e6), binary.BigEndian.AppendUint64(make([]byte, 12, 20), rand.Uint64())
		o.put([]keys.Write{
			{Op: keys.Update, Key: key(0, card), Value: value},
			{Op: keys.Update, Key: key(1, rand.Uint64N(3000)), Value: value},
			{Op: keys.Insert, Key: binary.BigEndian.AppendUint64(key(2, card), i), Value: value},
		})
	}
	if err := o.settle(); err != nil {
		b.Fatal(err)
	}
}
