package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/server/backup/place"
	"tidewater/internal/sql/catalog"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fileAt(t *testing.T, path string) place.File {
	file, err := place.Access{}.File(path)
	must(t, err)
	return file
}

// story is a made-up history of one table, with a commit at each timestamp from 1 on.
type story struct {
	t       *testing.T
	folder  *place.Folder
	commits []commit
	// tie is that of the next files and backups. Without one they are as the first release wrote them.
	tie
}

const storyHistory, storyLength = 7, 60

func newStory(t *testing.T, seed uint64) *story {
	folder, err := place.Access{}.Folder(t.TempDir())
	must(t, err)
	s, random := &story{t: t, folder: folder}, rand.New(rand.NewPCG(seed, 1))
	for ts := range clock.Timestamp(storyLength) {
		c := commit{timestamp: ts + 1}
		for _, id := range random.Perm(12)[:1+random.IntN(3)] {
			value := [][]byte{nil, {}, fmt.Append(nil, int(ts))}[random.IntN(3)]
			c.writes = append(c.writes, keys.Write{Key: keys.Append(nil, keys.FirstUserTable, []byte{byte(id)}), Value: value})
		}
		s.commits = append(s.commits, c)
	}
	return s
}

// archive writes a file, and returns its path.
func (s *story) archive(history History, after, through clock.Timestamp, lead time.Duration) string {
	var content bytes.Buffer
	kind := archiveFile
	if s.epoch == 0 {
		kind.newest = kind.untied
	}
	out, err := newWriter(&content, kind)
	must(s.t, err)
	middle := (after + through) / 2
	must(s.t, errors.Join(out.write(headerFrame, &segmentHeader{kind.newest, history, after, s.tie}), out.write(bodyFrame, &chunk{middle, lead, s.commits[after:middle]}),
		out.write(bodyFrame, &chunk{through, lead, s.commits[middle:through]}), out.finish(nil)))
	written, err := readSegment(bytes.NewReader(content.Bytes()), func(*chunk) error { return nil })
	must(s.t, err)
	file := s.folder.File(written.name())
	must(s.t, file.Write(s.t.Context(), content.Bytes()))
	return file.String()
}

func (s *story) rowsAt(ts clock.Timestamp) map[string]string {
	rows := map[string]string{}
	for _, c := range s.commits[:ts] {
		for _, w := range c.writes {
			if rows[string(w.Key)] = string(w.Value); w.Value == nil {
				delete(rows, string(w.Key))
			}
		}
	}
	return rows
}

// restore rolls a backup forward that was taken at a timestamp.
func (s *story) restore(taken clock.Timestamp, before Moment) (map[string]string, error) {
	c := catalog.Empty()
	c.Tables = []*catalog.Table{{ID: c.NewID()}}
	h := &header{format: backupFile.newest, taken: taken, history: storyHistory, epoch: s.epoch, catalog: catalog.Encode(c)}
	base := image{h, func(visit func(*batch) error) error {
		out := batcher{visit: visit}
		for key, value := range s.rowsAt(taken) {
			must(s.t, out.add(keys.Key(key), []byte(value)))
		}
		return out.flush()
	}}
	written, err := newOverlay(vfs.Default, s.t.TempDir())
	must(s.t, err)
	defer written.close()
	rolled, err := rollForward(context.Background(), base, written, Selection{Archive: s.folder, Before: before}, io.Discard)
	if err != nil {
		return nil, err
	}
	rows := map[string]string{}
	return rows, rolled.each(func(b *batch) error {
		for _, r := range b.rows {
			if _, twice := rows[string(r.key)]; twice || r.value == nil {
				return fmt.Errorf("the row %x is loaded twice, or without a value", r.key)
			}
			rows[string(r.key)] = string(r.value)
		}
		return nil
	})
}

// Two archivers have written to the folder, and the files of neither are enough.
func TestRollingForwardGivesTheRowsOfTheMoment(t *testing.T) {
	for seed := range uint64(12) {
		s, random := newStory(t, seed), rand.New(rand.NewPCG(seed, 2))
		for _, i := range []interval{{0, 10}, {10, 25}, {5, 18}, {18, 41}, {20, 22}, {35, 50}, {50, storyLength}} {
			s.archive(storyHistory, i.after, i.through, 0)
		}
		taken := clock.Timestamp(random.IntN(storyLength))
		point := taken + clock.Timestamp(random.IntN(storyLength+1-int(taken)))
		for before, point := range map[clock.Timestamp]clock.Timestamp{point + 1: point, 0: storyLength} {
			if got, err := s.restore(taken, Moment{timestamp: before}); err != nil || !maps.Equal(got, s.rowsAt(point)) {
				t.Errorf("seed %d: from %d to %d gave %q and %v, and not %q", seed, taken, point, got, err, s.rowsAt(point))
			}
		}
	}
}

func TestFaultsOfAnArchiveAreNamed(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(s *story, path string) error
		says string
	}{
		"a file is missing": {func(_ *story, path string) error { return os.Remove(path) }, "gap from " + moment(20) + " to " + moment(40)},
		"a file is cut":     {func(_ *story, path string) error { return os.Truncate(path, 60) }, "40-0000000000000007.commits: it is partial"},
		"a file is empty":   {func(_ *story, path string) error { return os.Truncate(path, 0) }, "40-0000000000000007.commits: it is not a Tidewater archive"},
		"a file has another's name": {func(s *story, path string) error {
			return os.Rename(s.archive(storyHistory, 20, 30, 0), path)
		}, "it holds what belongs in"},
		"a file is of another cluster": {func(s *story, path string) error {
			return os.Rename(s.archive(storyHistory+1, 20, 40, 0), path)
		}, "it holds what belongs in"},
		"another cluster's file fills a gap": {func(s *story, path string) error {
			s.archive(storyHistory+1, 20, 40, 0)
			return os.Remove(path)
		}, "it has a gap"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, 1)
			s.archive(storyHistory, 0, 20, 0)
			s.archive(storyHistory, 40, storyLength, 0)
			path := s.archive(storyHistory, 20, 40, 0)
			must(t, errors.Join(CheckArchive(t.Context(), s.folder, io.Discard), c.harm(s, path)))
			_, restoring := s.restore(5, Moment{timestamp: 30})
			for _, err := range []error{restoring, CheckArchive(t.Context(), s.folder, io.Discard)} {
				if err == nil || !strings.Contains(err.Error(), c.says) {
					t.Errorf("got %v, and want %q", err, c.says)
				}
			}
			_, err := s.restore(5, Moment{timestamp: 21})
			must(t, err)
		})
	}
}

func TestMomentsOutOfReachAreRefused(t *testing.T) {
	s := newStory(t, 1)
	s.archive(storyHistory, 10, 30, 0)
	if got, err := s.restore(10, Moment{30, true}); err != nil || !maps.Equal(got, s.rowsAt(29)) {
		t.Errorf("before any file has a lead, a time gave %q and %v", got, err)
	}
	s.archive(storyHistory, 30, 50, time.Hour)
	for _, c := range []struct {
		taken  clock.Timestamp
		before Moment
		says   string
	}{
		{9, Moment{}, "it begins at"},
		{10, Moment{timestamp: 52}, "it ends at"},
		{51, Moment{}, "it ends at"},
		{20, Moment{timestamp: 20}, "use an earlier one"},
		{10, Moment{40, true}, "1h0m0s ahead"},
		{10, Moment{30, true}, "1h0m0s ahead"},
		{10, Moment{timestamp: 51}, "<nil>"},
	} {
		if _, err := s.restore(c.taken, c.before); !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("from %d to %+v gave %v, and not %q", c.taken, c.before, err, c.says)
		}
	}
}

func TestParseMoment(t *testing.T) {
	for text, want := range map[string]clock.Timestamp{
		"1500000000": 1_500_000_000, "1970-01-01T01:00:01.5+01:00": 1_500_000_000, "1970-01-01 00:00:01.5+00": 1_500_000_000,
		"1970-01-01 00:00:01": 0, "9999-01-01T00:00:00Z": 0, "0": 0, "": 0, "yesterday": 0,
	} {
		if got, err := ParseMoment(text); got.timestamp != want || (err != nil) != (want == 0) {
			t.Errorf("%q gave %v and %v", text, got, err)
		}
	}
}

func TestArchiveThatLacksItsNewestFilesIsNotWhole(t *testing.T) {
	s := newStory(t, 1)
	s.archive(storyHistory, 0, 20, 0)
	must(t, os.Remove(s.archive(storyHistory, 20, 40, 0)))
	var evidence error
	if CheckArchive(t.Context(), s.folder, io.Discard) == nil {
		evidence = errors.New("the check passes")
	}
	knownbug.Always(t, "archive-lacks-its-newest-files", evidence)
}

func TestFilesThatNameNoEpochAreNotJoinedAcrossHistories(t *testing.T) {
	s, other := newStory(t, 1), newStory(t, 2)
	other.folder = s.folder
	s.archive(storyHistory, 0, 20, 0)
	other.archive(storyHistory, 20, 40, 0)
	var evidence error
	if _, err := s.restore(5, Moment{}); err == nil {
		evidence = errors.New("the restore has commits of both")
	}
	knownbug.Always(t, "first-releases-files-name-no-epoch", evidence)
}

// The commits up to 20 were made before the time 15, by clocks that were ahead, and the archiver came only when they were right again.
func TestTimeIsRefusedThoughNoClockSawTheLead(t *testing.T) {
	s := newStory(t, 1)
	s.archive(storyHistory, 0, 40, 0)
	var evidence error
	if got, err := s.restore(5, Moment{15, true}); err == nil && !maps.Equal(got, s.rowsAt(20)) {
		evidence = errors.New("the restore lacks commits from before its time")
	}
	knownbug.Always(t, "no-right-clock-saw-the-lead", evidence)
}
