package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/txn"
)

const (
	testOrigin = 77
	// The test's archive has a commit at each timestamp up to lastCommit, in files of perFile.
	lastCommit, perFile = 100, 20
)

// history is an archive, and the rows after each of its commits.
type history struct {
	dir    string
	states []map[string]string
}

func newHistory(t *testing.T) history {
	h, random := history{t.TempDir(), []map[string]string{{}}}, rand.New(rand.NewPCG(1, 2))
	var commits []txn.Commit
	for ts := clock.Timestamp(1); ts <= lastCommit; ts++ {
		c, state := txn.Commit{Timestamp: ts}, maps.Clone(h.states[ts-1])
		for _, id := range random.Perm(40)[:3] {
			key := keys.Append(nil, keys.FirstUserTable, []byte{byte(id)})
			w := keys.Write{Op: keys.Update, Key: key, Value: bytes.Repeat([]byte{byte(ts)}, random.IntN(3))}
			if state[string(key)] = string(w.Value); random.IntN(3) == 0 {
				w.Op, w.Value = keys.Delete, nil
				delete(state, string(key))
			}
			c.Writes = append(c.Writes, w, keys.Write{Op: keys.Insert, Key: key.In(keys.FirstUserTable + 1), Value: []byte("of a dropped table")})
		}
		h.states, commits = append(h.states, state), append(commits, c)
		if ts%perFile == 0 {
			h.write(t, testOrigin, interval{ts - perFile, ts}, commits)
			commits = nil
		}
	}
	return h
}

func (h history) path(file interval) string { return filepath.Join(h.dir, file.name()) }

func (h history) write(t *testing.T, origin uint64, file interval, commits []txn.Commit) {
	var data bytes.Buffer
	out, err := newWriter(&data, archiveFile)
	err = errors.Join(err, out.write(headerFrame, &archiveHeader{origin, file.after}), writeChunks(out, commits, file.through), out.finish(nil))
	if err := errors.Join(err, os.WriteFile(h.path(file), data.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
}

// restore rolls a backup as of taken forward, and returns the rows that it would load.
func (h history) restore(t *testing.T, taken, before clock.Timestamp) (map[string]string, error) {
	schema := catalog.Empty()
	schema.Tables = []*catalog.Table{{ID: keys.FirstUserTable, Name: "t"}}
	base := &header{taken: taken, origin: testOrigin, catalog: catalog.Encode(schema)}
	r, err := rollForward(t.Context(), base, Point{Archive: h.dir, Before: before, Scratch: t.TempDir()}, io.Discard)
	if err != nil {
		return nil, err
	}
	defer r.close()
	backup := func(visit func(*batch) error) (err error) {
		for key, value := range h.states[taken] {
			err = errors.Join(err, visit(&batch{[]row{{keys.Key(key), []byte(value)}}}))
		}
		return err
	}
	rows := map[string]string{}
	return rows, r.over(backup)(func(b *batch) error {
		for _, row := range b.rows {
			if _, twice := rows[string(row.key)]; twice || row.value == nil {
				return fmt.Errorf("the key %q comes twice, or without a value", row.key)
			}
			rows[string(row.key)] = string(row.value)
		}
		return nil
	})
}

func TestRestoreStopsExactlyBeforeThePoint(t *testing.T) {
	h := newHistory(t)
	for _, taken := range []clock.Timestamp{0, 19, 20, 21} {
		for before, want := range map[clock.Timestamp]clock.Timestamp{22: 21, 40: 39, 41: 40, 42: 41, 101: 100, 0: 100} {
			if rows, err := h.restore(t, taken, before); err != nil || !maps.Equal(rows, h.states[want]) {
				t.Errorf("from %d to before %d: the rows are not those of %d (%v)", taken, before, want, err)
			}
		}
	}
}

func TestUnsoundArchivesAreRefused(t *testing.T) {
	third := interval{40, 60}
	for want, harm := range map[string]func(history) error{
		"has a gap":       func(h history) error { return os.Remove(h.path(third)) },
		"it begins at":    func(h history) error { return os.Remove(h.path(interval{0, 20})) },
		"it ends at":      func(h history) error { return os.Remove(h.path(interval{80, 100})) },
		"ends too soon":   func(h history) error { return os.Truncate(h.path(third), 100) },
		"what belongs in": func(h history) error { return os.Rename(h.path(third), h.path(interval{40, 80})) },
		"another cluster": func(h history) error { h.write(t, testOrigin+1, third, nil); return nil },
		"it is damaged": func(h history) error {
			data, err := os.ReadFile(h.path(third))
			data[len(data)/2] ^= 1
			return errors.Join(err, os.WriteFile(h.path(third), data, 0o600))
		},
	} {
		h := newHistory(t)
		if err := harm(h); err != nil {
			t.Fatal(err)
		}
		if _, err := h.restore(t, 10, 90); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
}

func TestAGapElsewhereDoesNoHarm(t *testing.T) {
	h := newHistory(t)
	if err := os.Remove(h.path(interval{40, 60})); err != nil {
		t.Fatal(err)
	}
	for taken, before := range map[clock.Timestamp]clock.Timestamp{10: 41, 60: 90} {
		if rows, err := h.restore(t, taken, before); err != nil || !maps.Equal(rows, h.states[before-1]) {
			t.Errorf("from %d to before %d: %v", taken, before, err)
		}
	}
	if err := CheckArchive(t.Context(), h.dir, io.Discard); err == nil {
		t.Error("the check misses the gap")
	}
}

func TestMomentsAreReadAsPsqlShowsThem(t *testing.T) {
	const want = clock.Timestamp(1799159400_500_000_000)
	for _, text := range []string{"1799159400500000000", "2027-01-05 14:30:00.5", "2027-01-05 16:30:00.5+02", "2027-01-05 20:00:00.5+05:30", "2027-01-05T14:30:00.5Z"} {
		if got, err := ParseMoment(text); got != want || err != nil {
			t.Errorf("%s is %d (%v)", text, got, err)
		}
	}
	for _, text := range []string{"", "0", "yesterday", "9999-01-01 00:00:00"} {
		if got, err := ParseMoment(text); err == nil {
			t.Errorf("%q is taken for %d", text, got)
		}
	}
}
