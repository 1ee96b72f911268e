package staged

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/base/keys"
)

func TestDigestsFindAJournalsKeysAndKeepNoneOfItsContents(t *testing.T) {
	var writes []keys.Write
	for n, filler := range []byte{0, 0xff} {
		for part := range keys.OldParts(keys.JournalID(1).Row(n), bytes.Repeat([]byte{filler}, 300*keys.JournalPartBytes), keys.JournalPartBytes) {
			writes = append(writes, keys.Write{Op: keys.Delete, Key: part})
		}
	}
	var all Keys
	for piece := range slices.Chunk(writes, 4) {
		d := NewDigest(piece)
		if all.Add(d); len(d.First)+len(d.Last) > 64 {
			t.Fatalf("a digest has keys of %d and %d bytes", len(d.First), len(d.Last))
		}
	}
	for i, w := range writes {
		if !all.Has(w.Key) {
			t.Fatalf("key %d is not found", i)
		}
	}
}
