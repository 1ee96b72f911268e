package status

import (
	"slices"
	"testing"
)

func TestDifferentReleasesAreNamed(t *testing.T) {
	r := &Report{Nodes: []Node{{Name: "a", Release: "1"}, {Name: "down"}, {Name: "b", Release: "1"}}}
	if notes := r.releaseNotes(); notes != nil {
		t.Errorf("with one release it says %q", notes)
	}
	r.Nodes = append(r.Nodes, Node{Name: "c", Release: "2"})
	if notes := r.releaseNotes(); !slices.Equal(notes, []string{"The nodes run different releases: 1 at a and b; 2 at c."}) {
		t.Errorf("with two it says %q", notes)
	}
}
