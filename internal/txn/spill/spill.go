// Package spill keeps the writes of a large transaction in a scratch file, and about 13 bytes for each in memory.
//
// It is a log: a write is never changed, only followed by another of its key, or marked as undone. So it needs nothing more
// for savepoints, nor for reads as of an earlier command. The newest writes are in memory, and leave it as a sorted run.
package spill

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tidewater/internal/base/keys"
)

const (
	// A look-up reads one block.
	blockBytes = 4 << 10
	// blockOverhead is about what a block takes in memory, beside its last key.
	blockOverhead = 48
	// writtenAtOnce is how much of a run is gathered for one write to the file.
	writtenAtOnce = 256 << 10
)

// Log has the writes. It belongs to one goroutine. What it returns stays valid, and must not be changed.
type Log struct {
	open     func() (File, error)
	file     File
	size     int64
	runBytes int

	// newest has the records that are in no run. Each follows four bytes, which are 1 plus the offset of its key's last, or 0.
	newest  []byte
	buckets [keys.Buckets]bucket
	// blocks are those of all runs, and runEnds says where each run ends among them.
	blocks  []block
	runEnds []int
	// kept is the memory of the runs' indexes and blocks.
	kept    int
	indexed bool

	// last is the offset of the last of count records, and used has their buckets.
	count, last int
	used        keys.Set
	// err is the first failure of the file. Nothing more is added or read after it.
	err error
	// undone are the records that no read sees. Of the forgotten among them not even the key counts.
	undone, forgotten numbers
}

type bucket struct {
	// marks are those of its records in Log.newest. inMemory finds each key's last, and inRuns the blocks that have a key.
	marks            []mark
	inMemory, inRuns index
}

type block struct {
	offset int64
	size   int
	// last is the upper of the Bounds of its last key.
	last keys.Key
}

// New returns an empty log, which writes a run whenever it has so many bytes in memory.
func New(open func() (File, error), runBytes int) *Log { return &Log{open: open, runBytes: runBytes} }

// Close frees the file.
func (l *Log) Close() {
	if l.file != nil {
		_ = l.file.Close() // Nothing in it is needed any more.
	}
}

// Count returns the number of the next record.
func (l *Log) Count() int { return l.count }

// Memory returns about how many bytes of memory the log takes.
func (l *Log) Memory() int { return 2*cap(l.newest) + l.kept + l.count/4 }

// Undo takes back the records from a number on. Their keys still count as touched.
func (l *Log) Undo(from int) { l.undone.add(from, l.count) }

// Forget is Undo for records that are to leave no trace.
func (l *Log) Forget(from int) {
	l.Undo(from)
	l.forgotten.add(from, l.count)
}

// Add appends a copy of a write.
func (l *Log) Add(w keys.Write, command uint32) error {
	if len(l.newest) >= l.runBytes && l.err == nil {
		l.err = l.writeRun()
	}
	if l.err != nil {
		return l.err
	}
	b, offset := &l.buckets[w.Key.Bucket()], len(l.newest)+4
	l.newest = appendRecord(append(l.newest, 0, 0, 0, 0), &Record{Write: w, Command: command, Number: l.count})
	if b.marks = append(b.marks, markOf(w.Key, uint32(offset))); l.indexed {
		l.index(offset)
	}
	b.marks[len(b.marks)-1].size = uint32(len(l.newest) - offset)
	l.count, l.last = l.count+1, offset
	l.used.Add(w.Key.Bucket())
	return nil
}

// index makes a record in memory its key's last.
func (l *Log) index(offset int) {
	key := keyAt(l.newest[offset:])
	x, hash := &l.buckets[key.Bucket()].inMemory, key.Hash()
	for slot, place := range x.each(hash) {
		if bytes.Equal(keyAt(l.newest[place:]), key) {
			binary.LittleEndian.PutUint32(l.newest[offset-4:], uint32(place+1))
			*slot += uint64(offset - place)
			return
		}
	}
	x.add(hash, offset)
}

func (l *Log) indexBlock(data []byte, place int) {
	x := &l.buckets[keyAt(data).Bucket()].inRuns
	l.kept -= 8 * len(x.slots)
	for r := (Record{}); len(data) > 0; {
		data = r.parse(data)
		x.add(r.Key.Hash(), place)
	}
	l.kept += 8 * len(x.slots)
}

// indexAll comes before the first look-up. A load of rising keys never makes one.
func (l *Log) indexAll() {
	l.indexed = true
	for place := range l.blocks {
		if data, err := l.read(place); err == nil {
			l.indexBlock(data, place)
		}
	}
	for i := range l.buckets {
		for _, m := range l.buckets[i].marks {
			l.index(int(m.offset))
		}
	}
}

// SetChanged sets the Changed of the write that has just been added, before anything has read it.
func (l *Log) SetChanged(changed keys.ColumnMask) {
	n, rest := number(l.newest[l.last:])
	at := len(l.newest) - len(rest) + int(n) + 1
	_, rest = number(l.newest[at:])
	var room [binary.MaxVarintLen64]byte
	l.newest = slices.Replace(l.newest, at, len(l.newest)-len(rest), binary.AppendUvarint(room[:0], uint64(changed))...)
	l.resizeLast()
}

func (l *Log) resizeLast() {
	marks := l.buckets[keyAt(l.newest[l.last:]).Bucket()].marks
	marks[len(marks)-1].size = uint32(len(l.newest) - l.last)
}

// Buckets returns those in which the log has keys.
func (l *Log) Buckets() keys.Set { return l.used }

// Get returns a key's last record that has not been undone, among those with a command below one. It reports false if there is none.
func (l *Log) Get(key keys.Key, below uint32) (Record, bool, error) {
	return l.find(key, below, l.undone)
}

// Has reports whether a key has any record that has not been forgotten.
func (l *Log) Has(key keys.Key) (bool, error) {
	_, found, err := l.find(key, math.MaxUint32, l.forgotten)
	return found, err
}

func (l *Log) find(key keys.Key, below uint32, except numbers) (found Record, ok bool, _ error) {
	if !l.indexed {
		l.indexAll()
	}
	b, hash := &l.buckets[key.Bucket()], key.Hash()
	var r Record
	for _, place := range b.inMemory.each(hash) {
		for ; place >= 0 && bytes.Equal(keyAt(l.newest[place:]), key); place = int(binary.LittleEndian.Uint32(l.newest[place-4:])) - 1 {
			if r.parse(l.newest[place:]); r.shows(below, except) {
				return r, true, nil
			}
		}
	}
	var few [8]int
	places := few[:0]
	for _, place := range b.inRuns.each(hash) {
		places = append(places, place)
	}
	slices.Sort(places)
	for i := len(places) - 1; i >= 0 && !ok; i-- {
		data, err := l.read(places[i])
		if err != nil {
			return found, false, err
		}
		for len(data) > 0 {
			if data = r.parse(data); bytes.Equal(r.Key, key) && r.shows(below, except) {
				found, ok = r, true
			}
		}
	}
	return found, ok, l.err
}

func (r *Record) shows(below uint32, except numbers) bool {
	return r.Command < below && !except.has(r.Number)
}

func (l *Log) read(place int) ([]byte, error) {
	b := &l.blocks[place]
	data := make([]byte, b.size)
	if n, err := l.file.ReadAt(data, b.offset); n < len(data) {
		l.err = err
	}
	if l.err != nil {
		return nil, l.err
	}
	return data, nil
}

// mark is 16 bytes of a record's key after the bucket, which decide most comparisons, and where the record lies.
type mark struct {
	high, low    uint64
	offset, size uint32
}

func markOf(key keys.Key, offset uint32) mark {
	var head [16]byte
	copy(head[:], key[1:])
	return mark{binary.BigEndian.Uint64(head[:]), binary.BigEndian.Uint64(head[8:]), offset, 0}
}

// sorted returns the marks of a bucket's records in memory, by key and then by number.
func (l *Log) sorted(b *bucket, marks []mark) []mark {
	// Each table's keys often come in order, so the tables are first taken apart, unless there are many.
	const apart = 8
	rest := b.marks
	for pass := 0; len(rest) > 0; pass++ {
		table := slices.MinFunc(rest, func(x, y mark) int { return cmp.Compare(x.high, y.high) }).high >> 32
		others, first := rest[:0], len(marks)
		for _, m := range rest {
			if m.high>>32 == table || pass == apart {
				marks = append(marks, m)
			} else {
				others = append(others, m)
			}
		}
		l.sort(marks[first:])
		rest = others
	}
	return marks
}

func (l *Log) sort(marks []mark) {
	slices.SortFunc(marks, func(x, y mark) int {
		switch {
		case x.high != y.high:
			return cmp.Compare(x.high, y.high)
		case x.low != y.low:
			return cmp.Compare(x.low, y.low)
		}
		return cmp.Or(bytes.Compare(keyAt(l.newest[x.offset:]), keyAt(l.newest[y.offset:])), cmp.Compare(x.offset, y.offset))
	})
}

func (l *Log) writeRun() (err error) {
	if l.file == nil {
		if l.file, err = l.open(); err != nil {
			return err
		}
	}
	var out []byte
	var marks []mark
	for i := range l.buckets {
		b := &l.buckets[i]
		marks = l.sorted(b, marks[:0])
		out, b.marks = l.appendBlocks(out, marks), b.marks[:0]
		if b.inMemory.reset(); len(out) < writtenAtOnce && i < keys.Buckets-1 {
			continue
		}
		if _, err := l.file.Write(out); err != nil {
			return err
		}
		l.size, out = l.size+int64(len(out)), out[:0]
	}
	l.newest, l.runEnds = make([]byte, 0, l.runBytes+l.runBytes/16), append(l.runEnds, len(l.blocks))
	return nil
}

// appendBlocks appends a bucket's records to what is about to be written.
func (l *Log) appendBlocks(out []byte, marks []mark) []byte {
	start := len(out)
	for i, m := range marks {
		record := l.newest[m.offset:][:m.size]
		if out = append(out, record...); len(out)-start < blockBytes && i < len(marks)-1 {
			continue
		}
		if l.indexed {
			l.indexBlock(out[start:], len(l.blocks))
		}
		_, last := keyAt(record).Bounds()
		l.blocks, l.kept = append(l.blocks, block{l.size + int64(start), len(out) - start, last}), l.kept+blockOverhead+len(last)
		start = len(out)
	}
	return out
}
