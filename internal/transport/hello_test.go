package transport

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
)

func TestHelloAgreesOnAFormatOrSaysWhyNot(t *testing.T) {
	type node struct{ oldest, newest, active wire.Format }
	for name, c := range map[string]struct {
		ours, theirs node
		floor        wire.Format
		refusal      string
	}{
		"one release":                     {node{9, 9, 9}, node{9, 9, 9}, 9, ""},
		"in the midst of an upgrade":      {node{9, 9, 9}, node{9, 10, 9}, 9, ""},
		"all upgraded, and not finalized": {node{9, 10, 9}, node{9, 10, 9}, 9, ""},
		"an empty disk":                   {node{9, 10, 0}, node{10, 11, 10}, 10, ""},
		"an old disk":                     {node{9, 10, 9}, node{10, 11, 10}, 10, ""},
		"two empty disks":                 {node{9, 10, 0}, node{10, 11, 0}, 10, ""},
		"we went back too late":           {node{9, 9, 9}, node{9, 10, 10}, 0, "cannot be undone"},
		"they went back too late":         {node{9, 10, 10}, node{9, 9, 9}, 0, "b speaks only format 9, and the cluster has format 10"},
		"we have skipped a release":       {node{10, 11, 0}, node{9, 10, 9}, 0, "tidewater upgrade finalize"},
		"a release before format 9":       {node{9, 9, 9}, node{8, 8, 0}, 0, "stop all nodes"},
	} {
		ours := &hello{greeting{c.ours.oldest, "c", "a", "b"}, formats{c.ours.newest, c.ours.active}}
		theirs := &hello{greeting{c.theirs.oldest, "c", "b", "a"}, formats{c.theirs.newest, c.theirs.active}}
		switch err := ours.check(theirs); {
		case c.refusal == "" && (err != nil || ours.floor(theirs) != c.floor):
			t.Errorf("%s: the floor is %d, with %v", name, ours.floor(theirs), err)
		case c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)):
			t.Errorf("%s: %v", name, err)
		case (err == nil) != (theirs.check(ours) == nil):
			t.Errorf("%s: only one end refuses", name)
		}
	}
}

// Every release must be able to read every other's hello.
func TestHelloKeepsItsLayout(t *testing.T) {
	const greetingOf8, helloOf10 = "07000000c3ab93b308016301610162", "070000000b8790db0901630161016202000000485f82330a09"
	var written bytes.Buffer
	want := hello{greeting{9, "c", "a", "b"}, formats{10, 9}}
	if err := want.write(&written); err != nil || hex.EncodeToString(written.Bytes()) != helloOf10 {
		t.Errorf("it writes %x, with %v", &written, err)
	}
	for golden, want := range map[string]hello{helloOf10: want, greetingOf8: {greeting{8, "c", "a", "b"}, formats{8, 0}}} {
		var got hello
		if err := got.read(hex.NewDecoder(strings.NewReader(golden))); err != nil || got != want {
			t.Errorf("it reads %v for %v, with %v", got, want, err)
		}
	}
}

func TestLinkSendsNothingBelowItsFloor(t *testing.T) {
	l := &link{wake: make(chan struct{}, 1), floor: 10}
	l.push(&Envelope{Format: 9, Message: new(Packet)})
	var e Envelope
	if err := (&frameReader{from: bytes.NewReader(l.queued)}).read(maxFrame, &e); err != nil || e.Format != 10 {
		t.Errorf("it has sent format %d, with %v", e.Format, err)
	}
}
