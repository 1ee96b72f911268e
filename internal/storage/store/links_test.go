package store

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/staged"
)

// A chunk that went beyond its range could bring rows that are in quarantine.
func TestChunkLeavesOutOnlyLinkedPiecesAndKeepsToItsRange(t *testing.T) {
	first, open, last := staged.NewID(1, 1, 0), staged.NewID(1, 2, 0), staged.NewID(1, 3, 0)
	g := &staging{links: []link{{Link: staged.Link{ID: last}}, {Link: staged.Link{ID: first}}}}
	row := keys.Key(partitionKey(7, testTable, nil))
	all := []keys.Key{partitionKey(7, 1, nil), partitionKey(7, 2, nil), first.PieceKey(row), open.PieceKey(row), last.PieceKey(row), row, successor(row)}
	for i, from := range all {
		for _, to := range all[i+1:] {
			asked := Range{from, to}
			for _, key := range all {
				linked := bytes.HasPrefix(key, first.Prefix(7)) || bytes.HasPrefix(key, last.Prefix(7))
				read := slices.ContainsFunc(g.withoutPieces(7, asked), func(r Range) bool { return r.Contains(key) })
				if read != (asked.Contains(key) && !linked) {
					t.Errorf("for %x, %x is read: %v", asked, key, read)
				}
			}
		}
	}
}
