package transport

import (
	"testing"

	"tidewater/internal/base/wire"
)

func TestBothEndsAgreeOnAVersion(t *testing.T) {
	type node struct{ oldest, newest, decided wire.Version }
	for name, c := range map[string]struct {
		a, b node
		want wire.Version
	}{
		"in the middle of an upgrade":        {node{5, 5, 5}, node{5, 6, 5}, 5},
		"both are upgraded":                  {node{5, 6, 5}, node{5, 6, 5}, 6},
		"one was away at the finalizing":     {node{5, 6, 5}, node{6, 7, 6}, 6},
		"an old program on an empty disk":    {node{5, 5, 0}, node{5, 6, 6}, 0},
		"an old program on an old disk":      {node{5, 5, 5}, node{5, 6, 6}, 0},
		"a program that skips a step":        {node{6, 7, 0}, node{5, 6, 5}, 0},
		"founders with a version in common":  {node{5, 6, 0}, node{6, 7, 0}, 6},
		"founders with no version in common": {node{5, 5, 0}, node{6, 7, 0}, 0},
	} {
		a := &hello{speaks: wire.Range{Oldest: c.a.oldest, Newest: c.a.newest}, decided: c.a.decided, from: "a", to: "b"}
		b := &hello{speaks: wire.Range{Oldest: c.b.oldest, Newest: c.b.newest}, decided: c.b.decided, from: "b", to: "a"}
		for _, ends := range [][2]*hello{{a, b}, {b, a}} {
			var heard hello
			if err := wire.Decode(wire.Append(nil, ends[1]), &heard); err != nil {
				t.Fatal(err)
			}
			if got, err := ends[0].agree(&heard); got != c.want || (err == nil) != (c.want != 0) {
				t.Errorf("%s: %s chose version %d (%v), not %d", name, ends[0].from, got, err, c.want)
			}
		}
	}
}
