package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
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

// The last chunk of a copy is as of the link, so the store has only the pieces that came before that chunk.
func TestStoreThatCopiedABucketAsOfALinkGivesNoPatch(t *testing.T) {
	for _, c := range []struct {
		before  clock.Timestamp
		patches int
	}{{0, 0}, {1, 1}} {
		r, id, row := newRig(t), staged.NewID(1, 0, 0), testKey(1)
		r.Hold(keys.Set{})
		r.Hold(keys.All)
		var b staged.Builder
		b.Add(keys.Write{Op: keys.Insert, Key: row, Value: []byte{1}})
		key, piece := b.Finish(id)
		linked := r.commit(time.Second, &cluster.View{}, keys.Write{Op: keys.Insert, Key: key, Value: piece}).Add(time.Second)
		r.env.Settle()
		r.copied[row.Bucket()], r.stages.moving = linked-c.before, true
		r.commit(time.Second, &cluster.View{}, (&staged.Link{ID: id, Pieces: 2}).Write())
		r.env.Settle()
		r.servePatch("other", id.Prefix(row.Bucket()))
		r.env.Settle()
		if got := len(r.env.Take()); got != c.patches {
			t.Errorf("with a chunk from %d before the link, it gives %d patches", c.before, got)
		}
		r.commit(time.Second, &cluster.View{})
		if r.env.Settle(); !r.Status().Complete.Has(row.Bucket()) {
			t.Error("the bucket does not become complete")
		}
	}
}

func TestJournalOfALargeCommitLeavesNoTombstones(t *testing.T) {
	r := newRig(t)
	id, part := staged.NewID(1, r.Frontier(), 0), keys.AppendOldPart(nil, keys.JournalID(1).Row(0), 0, []byte("events"))
	var b staged.Builder
	b.Add(keys.Write{Op: keys.Delete, Key: part})
	key, piece := b.Finish(id)
	r.commit(time.Second, &cluster.View{}, keys.Write{Op: keys.Insert, Key: key, Value: piece})
	r.commit(time.Second, &cluster.View{}, (&staged.Link{ID: id, Pieces: 1, Tables: []staged.Table{{ID: keys.OldRowTable}}}).Write())
	for range 3 {
		r.env.Settle()
		r.flush()
	}
	if row := r.expect(part, r.Frontier(), Answered); r.written.links() > 0 || row.Version != 0 {
		t.Errorf("with %d links left to move, the key has a version from %d", r.written.links(), row.Version)
	}
}
