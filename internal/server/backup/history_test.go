package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/admin"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

func TestFilesOfTwoHistoriesAreNotJoined(t *testing.T) {
	type file struct {
		after, through clock.Timestamp
		tie
	}
	for name, c := range map[string]struct {
		files           []file
		backup          epochID
		whole, restores bool
	}{
		"one history":                    {[]file{{0, 20, tie{1, 1}}, {10, 20, tie{1, 1}}, {20, 40, tie{1, 2}}, {30, 60, tie{2, 2}}}, 1, true, true},
		"an old archive is continued":    {[]file{{0, 20, tie{}}, {20, 40, tie{1, 2}}, {40, 60, tie{}}}, 0, true, true},
		"a file follows another history": {[]file{{0, 20, tie{1, 1}}, {20, 40, tie{1, 2}}, {40, 60, tie{3, 3}}}, 1, false, false},
		"two histories overlap":          {[]file{{0, 20, tie{1, 1}}, {20, 40, tie{1, 2}}, {20, 60, tie{1, 3}}}, 1, false, false},
		"an epoch was cut earlier":       {[]file{{0, 30, tie{1, 1}}, {20, 60, tie{1, 3}}}, 1, false, false},
		"the backup is of another":       {[]file{{0, 60, tie{1, 1}}}, 2, true, false},
		"and just before the first file": {[]file{{5, 60, tie{1, 2}}}, 2, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			for _, f := range c.files {
				s.tie = f.tie
				s.archive(storyHistory, f.after, f.through, 0)
			}
			if err := CheckArchive(t.Context(), s.folder, io.Discard); c.whole != (err == nil) {
				t.Errorf("the check gave %v", err)
			}
			s.epoch = c.backup
			got, err := s.restore(5, Moment{})
			if c.restores && !maps.Equal(got, s.rowsAt(storyLength)) || !c.restores && !strings.Contains(fmt.Sprint(err), forked) {
				t.Errorf("the restore gave %q and %v", got, err)
			}
		})
	}
}

func TestArchiverStopsAfterFoldersArePutBack(t *testing.T) {
	var epoch atomic.Pointer[cluster.Epoch]
	restart := func(founder cluster.Boot) {
		epoch.Store(&cluster.Epoch{Cluster: storyHistory, Format: wire.Format10, Number: 2, Founder: founder, Start: 30, Past: []cluster.Past{{Number: 1, Cut: 30}}})
	}
	server := Server{Database: txntest.New(txntest.Options{}), Unready: func() string { return "" }, Epoch: epoch.Load}
	server.Log = func(_ context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
		return nil, after + 15, nil
	}
	s, node := newStory(t, 1), serve(t, http.HandlerFunc(server.Archive))
	f := &fetcher{nodes: []*admin.Client{node}, folder: s.folder, last: segment{interval: interval{0, 20}, history: storyHistory}}
	restart(100)
	for _, want := range []segment{{interval: interval{20, 30}, tie: tie{1, 1}}, {interval: interval{30, 45}, tie: tie{1, 102}}} {
		file, err := f.fetch(t.Context(), node, 0)
		if f.last = file.segment; err != nil || file.interval != want.interval || file.tie != want.tie {
			t.Fatalf("got %s and %v, and want %s", file.name(), err, want.name())
		}
	}
	restart(200)
	if file, err := f.fetch(t.Context(), node, 0); !HasEnded(err) || !strings.Contains(err.Error(), forked) {
		t.Errorf("in another history it got %s and %v", file.name(), err)
	}
}

func TestCommandsOfTheFirstReleaseGetItsFormats(t *testing.T) {
	server := Server{Database: txntest.New(txntest.Options{}), Unready: func() string { return "" }, Epoch: firstEpoch}
	server.Log = func(_ context.Context, after clock.Timestamp) ([]txn.Commit, clock.Timestamp, error) {
		return nil, after + 1, nil
	}
	must(t, download(t.Context(), serve(t, http.HandlerFunc(server.Archive)), "/archive?history=1&after=5&length=0", time.Minute, func(body io.Reader) error {
		s, err := readSegment(body, func(*chunk) error { return nil })
		if s.name() != "0000000000000000005-0000000000000000006-0000000000000001.commits" {
			t.Errorf("the file is %s", s.name())
		}
		return err
	}))
	for query, want := range map[string]header{"": {format: 5}, backupFile.query(): {format: 6, epoch: 1}} {
		must(t, download(t.Context(), serve(t, http.HandlerFunc(server.Backup)), "/backup?rate=1000"+query, time.Minute, func(body io.Reader) error {
			h, err := read(body, func(*batch) error { return nil })
			if err == nil && (h.format != want.format || h.epoch != want.epoch) {
				t.Errorf("%q gave format %d and epoch %d", query, h.format, h.epoch)
			}
			return err
		}))
	}
}

// The cluster stops at second 100, and starts with clocks that say 3,710. They are set right when they say 3,800.
func TestTimeIsRefusedWhileWrongClocksHadYetToShow(t *testing.T) {
	const second = clock.Timestamp(time.Second)
	for _, c := range []struct {
		format int
		lead   time.Duration
	}{{1, time.Hour}, {2, time.Hour}, {2, -time.Hour}} {
		s, kind := newStory(t, 1), archiveFile
		kind.newest = c.format
		for _, f := range []segment{
			{interval: interval{0, 100}, tie: tie{1, 1}}, {interval: interval{100, 3715}, tie: tie{1, 2}},
			{interval: interval{3715, 3800}, tie: tie{2, 2}}, {interval: interval{3800, 3900}, tie: tie{2, 2}, lead: c.lead},
		} {
			var content bytes.Buffer
			out, err := newWriter(&content, kind)
			must(t, errors.Join(err, out.write(headerFrame, &segmentHeader{c.format, storyHistory, f.after * second, f.tie}),
				out.write(bodyFrame, &chunk{through: f.through * second, lead: f.lead}), out.finish(nil)))
			written, err := readSegment(bytes.NewReader(content.Bytes()), func(*chunk) error { return nil })
			must(t, errors.Join(err, s.folder.File(written.name()).Write(t.Context(), content.Bytes())))
		}
		for at, says := range map[clock.Timestamp]string{50: "<nil>", 150: "wrong clocks", 3750: "wrong clocks", 3850: "wrong clocks"} {
			if _, err := s.restore(5, Moment{at * second, true}); !strings.Contains(fmt.Sprint(err), says) {
				t.Errorf("%+v: second %d gave %v, and not %q", c, at, err, says)
			}
			_, err := s.restore(5, Moment{timestamp: at * second})
			must(t, err)
		}
	}
}
