package workload

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/harness/lab"
	"tidewater/internal/storage/store"
)

func TestEachOldEntryIsOneOfItsCards(t *testing.T) {
	p, seen := Past{Cards: 2010, Entries: 9001}, map[int64]bool{}
	for card := int64(1); card <= p.Cards; card++ {
		for _, e := range p.entriesOf(card) {
			if n := e.Request - firstPastRequest; seen[n] || n < 0 || n >= p.Entries || p.cardOf(n) != card {
				t.Fatalf("card %d has entry %d", card, n)
			}
			seen[e.Request-firstPastRequest] = true
		}
	}
	if len(seen) != int(p.Entries) {
		t.Errorf("the cards have %d entries", len(seen))
	}
}

func TestStoppedNodesAreGivenAPast(t *testing.T) {
	l, p := loadLab(t), Past{Cards: 3000, Entries: 50_001}
	must(t, Init(t.Context(), InitOptions{Targets: l.targets, Cards: p.Cards, PastEntries: p.Entries, Aged: true, Drop: true}))
	if _, err := Audit(t.Context(), AuditOptions{Targets: l.targets}); !errors.Is(err, ErrAuditFailed) {
		t.Errorf("an audit without the old entries: %v", err)
	}
	// A store writes its newest rows within a second or so, and a node that stops does not wait for that.
	for must(t, l.Down()); slices.ContainsFunc(l.Nodes, func(n lab.Node) bool { return !hasSeeds(t, p, n) }); must(t, l.Down()) {
		must(t, l.Start(lab.All))
		must(t, l.Wait(t.Context(), lab.All))
		_, _ = Audit(t.Context(), AuditOptions{Targets: l.targets}) // It only passes the time.
	}
	for _, n := range l.Nodes {
		if _, err := (Past{p.Cards + 1, p.Entries}).Fill(n.Data); err == nil {
			t.Error("a node has taken the past of another load")
		}
		if rows, err := p.Fill(n.Data); rows != p.Entries || err != nil {
			t.Fatalf("%s has been given %d entries (%v)", n.Name, rows, err)
		}
	}
	must(t, l.Start(lab.All))
	must(t, l.Wait(t.Context(), lab.All))
	_, err := Audit(t.Context(), AuditOptions{Targets: l.targets})
	must(t, err)
	s := &session{urls: l.targets.all()}
	defer s.close()
	must(t, s.query(t.Context(), "SELECT count(*) FROM entries", nil, func(row [][]byte) {
		if count := integer(row[0]); count != p.Entries {
			t.Errorf("there are %d entries", count)
		}
	}))
}

func hasSeeds(t *testing.T, p Past, n lab.Node) bool {
	s, err := store.OpenStopped(vfs.Default, filepath.Join(n.Data, "store"))
	must(t, err)
	_, err = p.findTables(s)
	must(t, s.Close())
	return err == nil
}
