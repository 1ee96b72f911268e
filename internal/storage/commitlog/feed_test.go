package commitlog

import (
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

func TestRawFeedTellsWhatAFilteredOneDoes(t *testing.T) {
	p := boot(t, vfs.NewMem(), 1, 3)
	r, random := p.ensure(0), p.env.Rand()
	const last = 60
	for closed := clock.Timestamp(10); closed <= last; closed += 10 {
		entry := NewEntry(0)
		for at := closed - 4; at <= closed; at += 2 {
			c := Commit{Format: wire.Format9, Timestamp: at, Start: at, Origin: 1, Answer: []byte("done")}
			for range random.IntN(8) {
				key := keys.Append(nil, keys.FirstUserTable+keys.Table(random.IntN(30)), []byte("key"))
				c.Writes = append(c.Writes, keys.Write{Op: keys.Update, Key: key, Value: []byte{1}, Changed: keys.Column(random.IntN(4))})
			}
			entry = wire.Append(entry, &c)
		}
		entry.Close(closed)
		r.add(entry)
	}
	r.write()
	p.env.Settle()

	for after := clock.Timestamp(5); after < last; after++ {
		for through := after + 1; through <= last; through++ {
			s := &subscription{Subscribe: Subscribe{After: after, Buckets: keys.All}, subscriber: p.board.Self}
			raw := r.rawFeed(s, through)
			if hasWholeEntry := (after == 5 || after%10 == 0) && through/10 > after/10; (raw != nil) != hasWholeEntry {
				t.Fatalf("(%d, %d] has the raw feed %v", after, through, raw)
			} else if raw == nil {
				continue
			}
			r.fill([]*subscription{s}, through/10*10)
			commits, err := DecodeCommits(nil, raw.Commits)
			var written TableList
			var encoded []byte
			changed := map[keys.Table]keys.ColumnMask{}
			for i := range commits {
				encoded = wire.Append(encoded, &commits[i])
				written.Note(commits[i].Writes)
				for _, w := range commits[i].Writes {
					if before, known := changed[w.Key.Table()]; known {
						w.Changed = before.Union(w.Changed)
					}
					changed[w.Key.Table()] = w.Changed
				}
			}
			if err != nil || raw.Through != s.next.Through || !slices.Equal(encoded, s.next.Commits) {
				t.Fatalf("(%d, %d]: the raw feed ends at %d, with %v and %v", after, through, raw.Through, commits, err)
			}
			tables := written.List
			wrong := slices.ContainsFunc(tables, func(w TableWrites) bool { return changed[w.Table] != w.Changed })
			if wrong || len(tables) != len(changed) || !reflect.DeepEqual(tables, s.next.Tables) {
				t.Fatalf("(%d, %d] is said to have written %v, and has written %v", after, through, tables, changed)
			}
		}
	}
}
