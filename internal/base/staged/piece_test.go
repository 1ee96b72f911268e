package staged

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/base/keys"
)

// A request that was too old is sent again, and so may be overtaken.
func TestPiecesAreAssembledInAnyOrder(t *testing.T) {
	id, key := NewID(1, 2, 3), keys.Append(nil, keys.FirstUserTable, []byte{7})
	want := []keys.Write{
		{Op: keys.Insert, Key: key, Value: []byte{}},
		{Op: keys.Delete, Key: append(bytes.Clone(key), 2)},
		{Op: keys.Update, Key: append(bytes.Clone(key), 3), Value: []byte("abcd"), Changed: keys.Column(40)},
	}
	rows := []keys.Write{{Key: id.FragmentKey(key.Bucket(), 1), Value: []byte("ab")}, {Key: id.FragmentKey(key.Bucket(), 2), Value: []byte("cd")}, {}, {}}
	var b Builder
	b.Add(want[0])
	b.Add(keys.Write{Key: append(bytes.Clone(key), 1)})
	b.Add(want[1])
	rows[2].Key, rows[2].Value = b.Finish(id)
	b.AddFragmented(want[2], 1, 3)
	rows[3].Key, rows[3].Value = b.Finish(id)

	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		var a Assembler
		var got []keys.Write
		var err error
		for i := 0; i < len(rows) && err == nil; i++ {
			got, err = a.Append(got, rows[i:i+1])
		}
		slices.SortFunc(got, func(x, y keys.Write) int { return bytes.Compare(x.Key, y.Key) })
		if err != nil || !a.Done() || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v and %v, want %v", got, err, want)
		}
	}
}
