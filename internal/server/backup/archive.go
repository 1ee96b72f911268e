package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// An archive is a folder of files that never change, so any tool may copy them away. Each holds all commits of
// one interval of timestamps, which is also its name. It knows nothing of epochs or logs, so a fail-over leaves no mark.
const intervalName = "%019d-%019d.commits"

// interval is the timestamps in (after, through].
type interval struct{ after, through clock.Timestamp }

func (i interval) name() string { return fmt.Sprintf(intervalName, i.after, i.through) }

type archiveHeader struct {
	origin uint64
	after  clock.Timestamp
}

// chunk is all commits from the last chunk up to through, in order.
type chunk struct {
	through clock.Timestamp
	commits []commit
}

type commit struct {
	ts     clock.Timestamp
	writes []keys.Write
}

func (h *archiveHeader) Fields(c *wire.Codec) {
	wire.Fixed(c, &h.origin)
	wire.Fixed(c, &h.after)
}

func (k *chunk) Fields(c *wire.Codec) {
	wire.Fixed(c, &k.through)
	wire.Slice(c, &k.commits)
}

func (m *commit) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.ts)
	wire.Slice(c, &m.writes)
}

// readCommits hands the commits of one file to visit, which may keep them. It returns what the file covers, if it is whole.
func readCommits(r io.Reader, visit func([]commit) error) (origin uint64, covered interval, err error) {
	var h archiveHeader
	err = readFrames(r, archiveFile, &h, func(k *chunk) error {
		last := max(covered.through, h.after)
		for _, c := range k.commits {
			if c.ts <= last {
				return errors.New("it is damaged: its commits are out of order")
			}
			last = c.ts
		}
		if k.through < last {
			return errors.New("it is damaged: a commit lies beyond its end")
		}
		covered = interval{h.after, k.through}
		return visit(k.commits)
	})
	if err == nil && covered.through <= covered.after {
		err = errors.New("it covers no time")
	}
	return h.origin, covered, err
}

// archive is the files of a folder, oldest first.
type archive struct {
	dir   string
	files []interval
	// origin is that of the files, once it is known.
	origin uint64
}

func openArchive(dir string) (*archive, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	a := &archive{dir: dir}
	for _, entry := range entries {
		var i interval
		if _, err := fmt.Sscanf(entry.Name(), intervalName, &i.after, &i.through); err == nil && i.name() == entry.Name() {
			a.files = append(a.files, i)
		}
	}
	slices.SortFunc(a.files, func(x, y interval) int { return cmp.Compare(x.after, y.after) })
	return a, nil
}

// end returns how far the archive reaches, or 0 if it is empty.
func (a *archive) end() clock.Timestamp {
	if len(a.files) == 0 {
		return 0
	}
	return a.files[len(a.files)-1].through
}

// covering returns the files that hold all of an interval.
func (a *archive) covering(want interval) ([]interval, error) {
	switch {
	case len(a.files) == 0:
		return nil, errors.New("it is empty")
	case a.files[0].after > want.after:
		return nil, fmt.Errorf("it begins at %s, and is needed from %s; use a later backup", moment(a.files[0].after), moment(want.after))
	case a.end() < want.through:
		return nil, fmt.Errorf("it ends at %s, and is needed up to %s; wait for the archiver, or choose an earlier point", moment(a.end()), moment(want.through))
	}
	var files []interval
	reached := want.after
	for _, file := range a.files {
		switch {
		case reached >= want.through || file.through <= reached:
		case file.after > reached:
			return nil, fmt.Errorf("it has a gap from %s to %s; bring back the files between, or choose a point before the gap or a backup after it",
				moment(reached), moment(file.after))
		default:
			files, reached = append(files, file), file.through
		}
	}
	return files, nil
}

// read hands a file's commits to visit. What it has handed over is sound only if it returns nil.
func (a *archive) read(file interval, visit func([]commit) error) error {
	f, err := os.Open(filepath.Join(a.dir, file.name()))
	if err != nil {
		return err
	}
	defer f.Close()
	origin, covered, err := readCommits(f, visit)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", file.name(), err)
	case covered != file:
		return fmt.Errorf("%s: it holds what belongs in %s", file.name(), covered.name())
	case a.origin != 0 && origin != a.origin:
		return fmt.Errorf("%s: it is from another cluster", file.name())
	}
	a.origin = origin
	return nil
}

// CheckArchive reads a whole archive, and fails if it is damaged or has a gap.
func CheckArchive(ctx context.Context, dir string, log io.Writer) error {
	a, err := openArchive(dir)
	if err != nil {
		return err
	}
	if len(a.files) == 0 {
		return fmt.Errorf("%s holds no archive", dir)
	}
	whole, count := interval{a.files[0].after, a.end()}, 0
	files, err := a.covering(whole)
	for i := 0; err == nil && i < len(files); i++ {
		err = a.read(files[i], func(commits []commit) error { count += len(commits); return ctx.Err() })
	}
	if err != nil {
		return fmt.Errorf("the archive in %s is not whole: %w", dir, err)
	}
	fmt.Fprintf(log, "The archive is whole: %d commits in %d files, from %s to %s.\n", count, len(files), moment(whole.after), moment(whole.through))
	return nil
}
