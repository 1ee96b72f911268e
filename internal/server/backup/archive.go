package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/server/backup/place"
)

// An archive is a folder of files that never change, so any tool may copy them away. Each holds all commits of
// one interval of timestamps, which its name gives. The name also ties it to the file before.

// interval is the timestamps in (after, through].
type interval struct{ after, through clock.Timestamp }

// segment is a file of an archive, as its name describes it. So an archiver can go on with a key that cannot decrypt.
type segment struct {
	interval
	history History
	tie
	// lead is that of its chunk whose timestamps were furthest astray, in whole seconds, or 0 if none were.
	lead      time.Duration
	encrypted bool
}

const (
	startName, tieName, leadName = "%019d", "-%016x-%016x", ".lead%ds"
	segmentName                  = startName + "-%019d-%016x"
	encryptedSuffix              = ".age"
)

// tied reports whether the file is of a format whose name has its tie and its lead.
func (s segment) tied() bool { return s.epoch != 0 }

func (s segment) name() string {
	name := fmt.Sprintf(segmentName, s.after, s.through, s.history)
	if s.tied() {
		name += fmt.Sprintf(tieName, s.follows, s.epoch)
	}
	if s.lead != 0 {
		name += fmt.Sprintf(leadName, s.lead/time.Second)
	}
	if name += ".commits"; s.encrypted {
		return name + encryptedSuffix
	}
	return name
}

func parseSegment(name string) (s segment, ok bool) {
	// The later parts may be absent. Whatever else is wrong shows in the comparison.
	_, _ = fmt.Sscanf(name, segmentName+tieName+leadName, &s.after, &s.through, &s.history, &s.follows, &s.epoch, &s.lead)
	s.lead, s.encrypted = s.lead*time.Second, strings.HasSuffix(name, encryptedSuffix)
	return s, s.name() == name
}

type segmentHeader struct {
	// format is that of the file, which its first line gives.
	format  int
	history History
	after   clock.Timestamp
	tie
}

// chunk is all commits from the last chunk up to through, in order. The last of them may go on in the file's next chunk.
type chunk struct {
	through clock.Timestamp
	// lead is how far timestamps were ahead of the time of day when it was archived. It is negative if they were behind.
	lead    time.Duration
	commits []commit
}

type commit struct {
	timestamp clock.Timestamp
	writes    []keys.Write
}

func (h *segmentHeader) Fields(c *wire.Codec) {
	wire.Fixed(c, &h.history)
	wire.Fixed(c, &h.after)
	if h.format > archiveFile.untied {
		wire.Fixed(c, &h.follows)
		wire.Fixed(c, &h.epoch)
	}
}

func (k *chunk) Fields(c *wire.Codec) {
	wire.Fixed(c, &k.through)
	wire.Fixed(c, &k.lead)
	wire.Slice(c, &k.commits)
}

// Fields has its own layout of a write, so that the commit log's may change. A deletion has no value.
func (m *commit) Fields(c *wire.Codec) {
	wire.Fixed(c, &m.timestamp)
	wire.Each(c, &m.writes, func(c *wire.Codec, w *keys.Write) {
		wire.Bytes(c, &w.Key)
		wire.Bytes(c, &w.Value)
		c.Require(len(w.Key) >= keys.HeaderLen)
	})
}

// readSegment hands a file's chunks to visit, each for that call only. It returns what the file covers, if it is whole.
func readSegment(r io.Reader, visit func(*chunk) error) (s segment, err error) {
	var k chunk
	var last clock.Timestamp
	err = readFrames(r, archiveFile, func(format int, fields []byte) error {
		h := segmentHeader{format: format}
		err := wire.Decode(fields, &h)
		s = segment{interval: interval{h.after, h.after}, history: h.history, tie: h.tie}
		return err
	}, func(fields []byte) error {
		if err := wire.Decode(fields, &k); err != nil {
			return err
		}
		for _, c := range k.commits {
			if c.timestamp < s.through || c.timestamp == s.through && c.timestamp != last {
				return errors.New("it is damaged: its commits are out of order")
			}
			s.through, last = c.timestamp, c.timestamp
		}
		if k.through < s.through {
			return errors.New("it is damaged: a commit lies beyond its end")
		}
		if s.through = k.through; s.tied() && k.astray().Abs() > s.lead.Abs() {
			s.lead = k.astray()
		}
		return visit(&k)
	})
	return s, err
}

// archive is what a folder held when it was listed.
type archive struct {
	folder *place.Folder
	// segments are in the order of their ends. They overlap if two archivers have run at once.
	segments []segment
}

func openArchive(ctx context.Context, folder *place.Folder) (*archive, error) {
	return openArchiveAfter(ctx, folder, "")
}

// findEnd returns an archive's last segment, or the zero one. A year has millions of files, so it lists the latest first.
func findEnd(ctx context.Context, folder *place.Folder) (segment, error) {
	for _, back := range []time.Duration{time.Hour, 4 * 24 * time.Hour} {
		a, err := openArchiveAfter(ctx, folder, fmt.Sprintf(startName, time.Now().Add(-back).UnixNano()))
		if err != nil || len(a.segments) > 0 {
			return a.last(), err
		}
	}
	a, err := openArchive(ctx, folder)
	return a.last(), err
}

func openArchiveAfter(ctx context.Context, folder *place.Folder, name string) (*archive, error) {
	names, err := folder.ListAfter(ctx, name)
	a := &archive{folder: folder}
	for _, name := range names {
		if s, ok := parseSegment(name); ok {
			a.segments = append(a.segments, s)
		}
	}
	slices.SortFunc(a.segments, func(x, y segment) int { return cmp.Compare(x.through, y.through) })
	return a, err
}

// last returns the segment that reaches furthest, or the zero one.
func (a *archive) last() segment {
	if len(a.segments) == 0 {
		return segment{}
	}
	return a.segments[len(a.segments)-1]
}

func byStart(x, y segment) int { return cmp.Compare(x.after, y.after) }

var errNoArchive = errors.New("it has no files of commits")

// covering returns, in order, segments that hold all of an interval of a history. from is the epoch at its start.
func (a *archive) covering(history History, from epochID, want interval) ([]segment, error) {
	own := slices.DeleteFunc(slices.Clone(a.segments), func(s segment) bool { return s.history != history })
	switch {
	case len(a.segments) == 0:
		return nil, errNoArchive
	case len(own) == 0:
		return nil, errors.New("it is of " + otherHistory)
	case own[len(own)-1].through < want.through:
		return nil, fmt.Errorf("it ends at %s, and is needed up to %s; wait for the archiver, or choose an earlier moment",
			moment(own[len(own)-1].through), moment(want.through))
	}
	if slices.SortFunc(own, byStart); own[0].after > want.after {
		return nil, fmt.Errorf("it begins at %s, and is needed from %s; bring back the files of that gap, or use a later backup", moment(own[0].after), moment(want.after))
	}
	var needed []segment
	reached := segment{interval: interval{want.after, want.after}, tie: tie{from, from}}
	for _, s := range own {
		switch {
		case s.through < want.after:
		case reached.through >= want.through && s.after >= want.through:
		case s.after > reached.through:
			return nil, fmt.Errorf("it has a gap from %s to %s; bring back the files between, or choose a moment before the gap or a backup after it",
				moment(reached.through), moment(s.after))
		case s.forksFrom(reached) && needed == nil:
			return nil, fmt.Errorf("%s does not follow the backup: it is of %s; use the archive that was kept when the backup was taken", s.name(), forked)
		case s.forksFrom(reached):
			return nil, fmt.Errorf("%s does not follow %s: it is of %s; move the files of the unwanted history away", s.name(), reached.name(), forked)
		case s.through > reached.through && reached.through < want.through:
			needed, reached = append(needed, s), s
		}
	}
	return needed, nil
}

// read hands a segment's chunks to visit. What it has handed over is sound only if it returns nil.
func (a *archive) read(ctx context.Context, s segment, visit func(*chunk) error) error {
	err := a.folder.File(s.name()).Read(ctx, func(content io.Reader) error {
		found, err := readSegment(content, func(k *chunk) error { return cmp.Or(visit(k), ctx.Err()) })
		if found.encrypted = s.encrypted; err == nil && found != s {
			return fmt.Errorf("it holds what belongs in %s", found.name())
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%s: %w", s.name(), err)
	}
	return nil
}

// CheckArchive reads a whole archive, and fails if it is damaged or has a gap. It names every damaged file.
func CheckArchive(ctx context.Context, folder *place.Folder, log io.Writer) error {
	a, err := openArchive(ctx, folder)
	if err != nil {
		return err
	}
	if len(a.segments) == 0 {
		return fmt.Errorf("%s is no archive: %w", folder, errNoArchive)
	}
	whole, commits := interval{slices.MinFunc(a.segments, byStart).after, a.last().through}, 0
	_, gap := a.covering(a.last().history, 0, whole)
	faults := []error{gap}
	var last clock.Timestamp
	count := func(k *chunk) error {
		for _, c := range k.commits {
			if c.timestamp != last {
				commits, last = commits+1, c.timestamp
			}
		}
		return nil
	}
	for _, s := range a.segments {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.history != a.last().history {
			faults = append(faults, fmt.Errorf("%s: it is of %s", s.name(), otherHistory))
		}
		faults = append(faults, a.read(ctx, s, count))
	}
	if err := errors.Join(faults...); err != nil {
		return fmt.Errorf("the archive in %s is not whole: %w", folder, err)
	}
	fmt.Fprintf(log, "The archive is whole: %d commits in %d files, from %s to %s.\n", commits, len(a.segments), moment(whole.after), moment(whole.through))
	return nil
}
