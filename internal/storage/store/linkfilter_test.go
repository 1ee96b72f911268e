package store

import (
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/staged"
)

func TestOnlyAStageThatWasSeenWholeGetsAFilter(t *testing.T) {
	seen, unseen := keys.Append(nil, keys.FirstUserTable, []byte("a")), keys.Append(nil, keys.FirstUserTable, []byte("b"))
	fewer := keys.All
	fewer.Remove(unseen.Bucket())
	for _, c := range []struct {
		name           string
		id             staged.ID
		held, complete keys.Set
		filtered       bool
	}{
		{"seen whole", staged.NewID(1, 100, 0), keys.All, keys.All, true},
		{"begun before the store started", staged.NewID(1, 99, 0), keys.All, keys.All, false},
		{"a bucket was away meanwhile", staged.NewID(1, 100, 0), fewer, fewer, false},
		{"a bucket was being copied", staged.NewID(1, 100, 0), keys.All, fewer, false},
	} {
		var h stageHashes
		whole := &checkpoint{complete: keys.All, epoch: 1}
		h.endLayer(&layer{end: 100, held: keys.All}, whole)
		h.endLayer(&layer{end: 200, held: c.held}, &checkpoint{complete: c.complete, epoch: 1})
		var b staged.Builder
		b.Add(keys.Write{Op: keys.Insert, Key: seen, Value: []byte{1}})
		key, piece := b.Finish(c.id)
		h.note(recent.Row{Key: key, Value: piece})
		filter := h.endLayer(&layer{end: 300, held: keys.All, link: &link{Link: staged.Link{ID: c.id}}}, whole)
		if !filter.mayHave(seen) || filter.mayHave(unseen) == c.filtered {
			t.Errorf("%s: the filter is %x", c.name, filter)
		}
	}
}
