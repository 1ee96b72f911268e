package check

import (
	"bytes"
	"reflect"
	"testing"

	"tidewater/internal/harness/check/history"
)

func TestFeedBesideAnotherLoad(t *testing.T) {
	read := func(lines ...string) ([]history.Commit, []history.Violation) {
		f := &feedReader{client: &client{conn: conn{rec: &recorder{}}}}
		for _, line := range lines {
			f.addPage([][][]byte{bytes.Split([]byte(line), []byte(","))})
		}
		return f.feed.Commits, f.rec.finish().Noticed
	}
	const first, second, own = "1,0,,cards,update,a,x", "2,0,,cards,update,b,y", "3,0,,check_lists,insert,c,z"
	want, noticed := read(first, second, own)
	if len(want) != 1 || len(noticed) != 0 {
		t.Fatalf("kept %v, and noticed %v", want, noticed)
	}
	if got, _ := read(first, second, own, "4,0,,cards,update,a,w"); !reflect.DeepEqual(got, want) {
		t.Error("a site that was read later, while the other load went on, seems to differ")
	}
	if got, _ := read(second, own); reflect.DeepEqual(got, want) {
		t.Error("a site that lacks a commit of the other load seems to agree")
	}
	if got, noticed := read(second, first, own); reflect.DeepEqual(got, want) || len(noticed) != 1 {
		t.Errorf("the other load's commits are out of order, but it kept %v, and noticed %v", got, noticed)
	}
}
