package commitlog

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
)

// verdict is what a start makes of one segment.
type verdict struct {
	*segment
	// places are those of the entries before any damage, and fragments the whole ones after it.
	places    []place
	fragments []*fragment
	// lost is the closed timestamp up to which it may have had further entries, or 0.
	lost clock.Timestamp
	// remark, if not nil, is the mark that it must get, so that the next start comes to the same verdict.
	remark *mark
}

// judge is a pure function of a segment's name, its data, and the watermark, which is nil unless it covers every vote.
func judge(path string, named segmentHeader, data []byte, w *watermark) (verdict, error) {
	s, places, err := parseSegment(path, data)
	if errors.Is(err, errNoHeader) {
		s.segmentHeader = named
	} else if err != nil {
		return verdict{}, err
	}
	s.watch(w)
	v := verdict{segment: s, places: places, fragments: findFragments(s, places, data)}
	if n := len(v.fragments); n > 0 {
		places = v.fragments[n-1].places
	}
	whole := s.wholeThrough(places, data)
	if v.remark = s.remark(whole); v.remark != nil {
		s.mark = v.remark
	}
	v.lost = s.lostEnd(whole)
	return v, nil
}

// load reads all logs in a directory. It leaves alone what is not of a segment.
func load(env actor.Env, disk Disk) ([]*replica, error) {
	if err := disk.FS.MkdirAll(disk.Dir, 0o755); err != nil {
		return nil, err
	}
	if err := disk.replayRedo(); err != nil {
		return nil, err
	}
	names, err := disk.FS.List(disk.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names) // By log, and then by first index. A segment comes before the files that are named after it.
	var logs []*replica
	for _, name := range names {
		path := disk.FS.PathJoin(disk.Dir, name)
		base := strings.TrimSuffix(strings.TrimSuffix(name, draftSuffix), imagesSuffix)
		named, ok := parseFileName(base)
		if !ok {
			continue
		} else if base != name {
			if err := disk.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, diskError(err)
			}
			continue
		}
		v, err := disk.loadSegment(path, named)
		if err != nil {
			return nil, err
		}
		if v.isEmpty() {
			env.Logger().Warn("removing a log segment that has no whole entry", "file", path)
			if err := disk.FS.Remove(path); err != nil {
				return nil, diskError(err)
			}
			continue
		}
		if len(logs) == 0 || logs[len(logs)-1].name != v.name {
			logs = append(logs, &replica{env: env, disk: disk, name: v.name, files: map[string]bool{}})
		}
		r := logs[len(logs)-1]
		r.files[name] = true
		r.load(v)
	}
	for _, r := range logs {
		if len(r.runs) == 0 {
			r.runs = append(r.runs, r.newRun(firstIndex, 0))
		}
	}
	return logs, diskError(SyncDir(disk.FS, disk.Dir))
}

func (v *verdict) isEmpty() bool { return len(v.places) == 0 && len(v.fragments) == 0 && v.lost == 0 }

// loadSegment leaves on disk what its verdict rests on. The places in that count from the start of the file.
func (d Disk) loadSegment(path string, named segmentHeader) (verdict, error) {
	found, err := d.readStored(path)
	if err != nil {
		return verdict{}, err
	}
	w := &watermark{epoch: math.MaxInt32} // Without a core, any entry may have had a vote.
	if d.logs != nil {
		w = d.logs.watermark.bound()
	}
	v, err := judge(path, named, found.data, w)
	if err != nil || v.isEmpty() {
		return v, err
	}
	if v.remark != nil {
		found.setMark(v.remark.before, v.remark.last)
	}
	shift := func(places []place) {
		for i := range places {
			places[i].offset += uint32(found.layout.base())
		}
	}
	shift(v.places)
	for _, g := range v.fragments {
		shift(g.places)
	}
	return v, found.save(d)
}

// load takes in what a start has found of a segment.
func (r *replica) load(v verdict) {
	if len(v.places) > 0 {
		r.addSegment(v.segment, v.places)
	}
	for _, g := range v.fragments {
		r.env.Logger().Warn("a log segment is damaged, and has whole entries after the damage", "file", v.path, "entries", len(g.places))
		r.keep(g)
	}
	if v.lost != 0 {
		r.env.Logger().Warn("a log segment is damaged at its end, which may have been synced", "file", v.path)
		r.lostEnds, r.found = append(r.lostEnds, lostEnd{v.path, v.lost}), max(r.found, v.lost)
	}
}

// addSegment adds it to the last run if it goes on from that.
func (r *replica) addSegment(s *segment, places []place) {
	f := r.newRun(s.first, s.after)
	switch {
	case len(r.runs) == 0 || s.first > r.head().next():
		r.runs = append(r.runs, f)
	case s.first+uint64(len(places)) <= r.head().next():
		r.runs = slices.Insert(r.runs, 0, f) // It is a second copy, and must not take the head's place.
	default:
		f = r.head()
	}
	r.durable = max(r.durable, s.durable)
	f.places, f.segments = append(f.places[:s.first-f.first], places...), append(f.segments, s)
	slices.SortStableFunc(r.runs, func(a, b *run) int { return cmp.Compare(a.next(), b.next()) })
}
