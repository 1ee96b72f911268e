package exec

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"sort"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
	"tidewater/internal/txn/spill"
)

const (
	// StatementScratch bounds what a statement's sorts and groups have on disk at a time.
	StatementScratch = 8 << 30
	// Runs are written and read scratchBuffer at a time. A larger value stays in memory, since a merge has a row of every run.
	scratchBuffer = 64 << 10
	// keptValue is no types.Kind. It stands for a value that is not in the file.
	keptValue = 0xff
)

// allowance is how much memory an operator may have before it spills.
type allowance struct{ bytes int }

func (a *allowance) isPassedBy(f *Frame, bytes int) bool {
	if a.bytes == 0 && bytes > f.Shortcuts.SmallWork {
		a.bytes = math.MaxInt
		if resources := f.Tx.Resources(); resources != nil {
			a.bytes = resources.WorkMemory()
		}
	}
	return a.bytes > 0 && bytes > a.bytes
}

// sorter orders rows, of which equal ones keep their order. Whenever they pass its allowance, it writes them to a scratch
// file as a sorted run. It must be closed.
type sorter struct {
	buffer
	by []SortKey
	allowance

	file spill.File
	// ends are those of the runs in the file, which has size bytes.
	ends []int64
	size int64
	// kept has the values of those rows that are large, or have no encoding.
	kept buffer
}

func newSorter(slots []int, by []SortKey) *sorter {
	return &sorter{buffer: buffer{slots: slots}, by: by}
}

func (s *sorter) add(f *Frame) {
	if s.buffer.add(f); s.isPassedBy(f, s.buffer.bytes) {
		s.writeRun(f)
	}
}

func (s *sorter) writeRun(f *Frame) {
	if s.file == nil {
		file, err := f.Tx.Resources().OpenScratch()
		fail.If(txn.ScratchError(err))
		s.file = file
	}
	var out, row []byte
	for _, i := range s.sorted(f, s.by) {
		row = row[:0]
		for _, v := range s.row(int(i)) {
			row = s.appendValue(f, row, v)
		}
		if out = append(binary.AppendUvarint(out, uint64(len(row))), row...); len(out) >= scratchBuffer {
			out = s.write(f, out)
		}
	}
	s.write(f, out)
	s.ends = append(s.ends, s.size)
	clear(s.values)
	s.reset(f)
}

func (s *sorter) appendValue(f *Frame, dst []byte, v types.Value) []byte {
	isNested := func(member types.Value) bool {
		return member.Kind() == types.KindRow || member.Kind() == types.KindArray
	}
	if v.Kind() != types.KindRow && v.Size() <= scratchBuffer && !slices.ContainsFunc(membersOf(v), isNested) {
		return types.AppendValue(dst, v)
	}
	s.kept.values = append(governor.Grow(s.kept.values, 1), v)
	s.kept.charge(f, v.Size())
	return binary.BigEndian.AppendUint32(append(dst, keptValue), uint32(len(s.kept.values)-1))
}

// write returns the emptied buffer.
func (s *sorter) write(f *Frame, data []byte) []byte {
	s.size, f.memory.spilled = s.size+int64(len(data)), f.memory.spilled+int64(len(data))
	if f.memory.spilled > StatementScratch {
		fail.With(pgerr.LimitExceeded, "the statement needs more than %d GiB of scratch files to sort or group; work on a range of keys at a time", StatementScratch>>30)
	}
	f.Spend(4 * len(data))
	_, err := s.file.Write(data)
	fail.If(txn.ScratchError(err))
	return data[:0]
}

// sortedRun is a merge's place in one run.
type sortedRun struct {
	number int
	rest   *bufio.Reader
	bytes  []byte
	row    []types.Value
}

// advance reads the run's next row, unless it has ended.
func (r *sortedRun) advance(kept []types.Value) bool {
	size, err := binary.ReadUvarint(r.rest)
	if err == io.EOF {
		return false
	}
	fail.If(txn.ScratchError(err))
	r.bytes = slices.Grow(r.bytes[:0], int(size))[:size]
	_, err = io.ReadFull(r.rest, r.bytes)
	for i, src := 0, r.bytes; i < len(r.row) && err == nil; i++ {
		if src[0] == keptValue {
			r.row[i], src = kept[binary.BigEndian.Uint32(src[1:])], src[5:]
		} else {
			r.row[i], src, err = types.DecodeValue(src)
		}
	}
	fail.If(txn.ScratchError(err))
	return true
}

// each visits the rows in order, until visit returns false. A row lasts only during its visit.
func (s *sorter) each(f *Frame, visit func(row []types.Value) bool) bool {
	if s.file == nil {
		return !slices.ContainsFunc(s.sorted(f, s.by), func(i int32) bool { return !visit(s.row(int(i))) })
	}
	s.writeRun(f)
	s.values = nil
	// waiting has the runs that have rows, with the next row's last.
	var waiting []*sortedRun
	advance := func(r *sortedRun) {
		if r.advance(s.kept.values) {
			f.Spend(4*len(r.bytes) + len(waiting))
			waiting = slices.Insert(waiting, sort.Search(len(waiting), func(i int) bool {
				order := compareRows(waiting[i].row, r.row, s.by)
				return order < 0 || order == 0 && waiting[i].number < r.number
			}), r)
		}
	}
	var start int64
	for i, end := range s.ends {
		room := int(min(scratchBuffer, end-start))
		s.charge(f, room)
		advance(&sortedRun{number: i, rest: bufio.NewReaderSize(io.NewSectionReader(s.file, start, end-start), room), row: make([]types.Value, len(s.slots))})
		start = end
	}
	for len(waiting) > 0 {
		r := waiting[len(waiting)-1]
		if waiting = waiting[:len(waiting)-1]; !visit(r.row) {
			return false
		}
		advance(r)
	}
	return true
}

// replay puts the rows back in their slots, in order.
func (s *sorter) replay(f *Frame, next Step) bool {
	return s.each(f, func(row []types.Value) bool {
		f.Tick()
		s.put(f, row)
		return next(f)
	})
}

func (s *sorter) close(f *Frame) {
	s.reset(f)
	if s.file != nil {
		s.kept.reset(f)
		f.memory.spilled -= s.size
		_ = s.file.Close() // Nothing in it is wanted.
	}
}
