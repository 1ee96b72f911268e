package lsm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
)

// A table's file is groups, its censuses, a summary that lists the groups, and the summary's size.
// A group is up to groupBlocks blocks of rows,
// a filter of their keys and prefixes, and an index. The index is a block that has each block's last key and its place.
// Each of these parts ends in a checksum.
const (
	blockBytes   = 4 << 10
	groupBlocks  = 64
	checksumSize = 4
	footerSize   = 4
)

// ErrCorrupt reports a file whose content is not what was written.
var ErrCorrupt = errors.New("a file of the store is corrupt")

// ErrLost is the ErrCorrupt of a read that reaches a lost span.
var ErrLost = fmt.Errorf("%w: some rows could not be read when the store was converted", ErrCorrupt)

// place is where a part of a table lies, with its checksum.
type place struct{ offset, size int64 }

func (p place) end() int64 { return p.offset + p.size }

// checksum also covers where a part belongs, so that a disk which returns another sound part is found out.
func checksum(part []byte, table uint64, offset int64) uint32 {
	const odd = 0x9e3779b97f4a7c15
	return wire.Checksum(part) + uint32((table*odd+uint64(offset))*odd>>32)
}

type group struct {
	last          []byte
	filter, index part
}

// part is one that the cache may have.
type part struct {
	cached slot
	place
}

type summary struct {
	groups []group
	// heads has the first bytes of each group's last key. Every read searches them for every run, so they lie close together.
	heads []head
	// censuses is what lies between the last group and the summary.
	censuses place
}

// head is the first 16 bytes of a key, which decide most comparisons.
type head struct{ high, low uint64 }

func headOf(key []byte) head {
	if len(key) < 16 {
		var padded [16]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return head{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

// below returns 1 if h is, and otherwise 0. It has no branch, which a search would mispredict half of the time.
func (h head) below(other head) int {
	_, borrow := bits.Sub64(h.low, other.low, 0)
	_, borrow = bits.Sub64(h.high, other.high, borrow)
	return int(borrow)
}

func (s *summary) Fields(c *wire.Codec) {
	wire.Each(c, &s.groups, func(c *wire.Codec, g *group) {
		wire.Bytes(c, &g.last)
		for _, n := range []*int64{&g.filter.offset, &g.filter.size, &g.index.offset, &g.index.size} {
			wire.Int(c, n)
		}
	})
}

// find returns the first group that has a key from this one on, or their count.
func (s *summary) find(key []byte) int {
	wanted, first := headOf(key), 0
	for left := len(s.heads); left > 1; left -= left / 2 {
		first += left / 2 * s.heads[first+left/2-1].below(wanted)
	}
	if first += s.heads[first].below(wanted); first == len(s.heads) || s.heads[first] != wanted {
		return first
	}
	return first + sort.Search(len(s.groups)-first, func(i int) bool { return bytes.Compare(s.groups[first+i].last, key) >= 0 })
}

// table is entries in order, which never change.
type table struct {
	files  *files
	number uint64
	// size is 0 for one that stands for a lost span, and fails every read.
	size int64
	// summary is nil until it has been read. It takes about 1/2,000 of the table's size.
	summary atomic.Pointer[summary]
	// refs counts the slices of runs that are in use. removed says that the last has gone, and the room is free.
	refs    atomic.Int32
	removed atomic.Bool
	counts  counts
	// synced belongs to Flush.
	synced bool
	// mayHaveDeletions keeps it from being moved to the oldest run, where those would only take room.
	mayHaveDeletions bool

	// mu is held for reading while content or file is in use.
	mu sync.RWMutex
	// content is all of a small table that has no file yet. Most are merged before a Flush needs one.
	content []byte
	file    vfs.File
}

func tableName(number uint64) string { return fmt.Sprintf("t%06d.sst", number) }

func tableNumber(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(name, "t"), ".sst"), 10, 64)
	return number, err == nil && name == tableName(number)
}

// IsTable reports whether a file's name is that of a table.
func IsTable(name string) bool {
	_, ok := tableNumber(name)
	return ok
}

func (t *table) path() string { return t.files.fs.PathJoin(t.files.dir, tableName(t.number)) }

func (t *table) release() {
	if t.refs.Add(-1) == 0 {
		t.files.discard(t)
	}
}

// read returns a part without its checksum. It lies in buf, which grows if need be.
func (t *table) read(p place, buf *[]byte) ([]byte, error) {
	if err := t.readRaw(p, buf); err != nil {
		return nil, err
	}
	return t.verify(*buf, p)
}

func (t *table) readRaw(p place, buf *[]byte) error {
	if p.offset < 0 || p.size < checksumSize || p.end() > t.size {
		return t.corrupt(p)
	}
	if int64(cap(*buf)) < p.size {
		*buf = make([]byte, p.size)
	}
	*buf = (*buf)[:p.size]
	return t.readAt(*buf, p.offset)
}

func (t *table) verify(raw []byte, p place) ([]byte, error) {
	end := len(raw) - checksumSize
	if checksum(raw[:end], t.number, p.offset) != le.Uint32(raw[end:]) {
		return nil, t.corrupt(p)
	}
	return raw[:end], nil
}

func (t *table) corrupt(p place) error {
	err := fmt.Errorf("%w: the %d bytes at %d of %s fail their checksum", ErrCorrupt, p.size, p.offset, t.path())
	if t.size == 0 {
		err = ErrLost
	}
	t.files.report(err)
	return err
}

func (t *table) loadSummary() (*summary, error) {
	if s := t.summary.Load(); s != nil {
		return s, nil
	}
	var buf []byte
	if err := t.readRaw(place{t.size - footerSize, footerSize}, &buf); err != nil {
		return nil, err
	}
	s, err := t.readSummary(int64(le.Uint32(buf)))
	if err != nil {
		return nil, err
	}
	t.summary.CompareAndSwap(nil, s)
	return t.summary.Load(), nil
}

func (t *table) readSummary(size int64) (*summary, error) {
	p, s := place{t.size - footerSize - size, size}, new(summary)
	data, err := t.read(p, new([]byte))
	if err == nil && (wire.Decode(data, s) != nil || len(s.groups) == 0) {
		err = t.corrupt(p)
	}
	for i := range s.groups {
		s.heads = append(s.heads, headOf(s.groups[i].last))
		s.censuses = place{s.groups[i].index.end(), p.offset - s.groups[i].index.end()}
	}
	return s, err
}

// check reads all of the table from its file, since the cache may have its parts as they once were.
func (t *table) check() error {
	var buf, indexBuf []byte
	if err := t.readRaw(place{t.size - footerSize, footerSize}, &buf); err != nil {
		return err
	}
	s, err := t.readSummary(int64(le.Uint32(buf)))
	if err == nil && s.censuses.size > 0 {
		_, err = t.read(s.censuses, &buf)
	}
	for i := 0; err == nil && i < len(s.groups); i++ {
		var data []byte
		if data, err = t.read(s.groups[i].index.place, &indexBuf); err != nil {
			break
		}
		var index blockCursor
		index.open(data)
		for _, err = t.read(s.groups[i].filter.place, &buf); err == nil && index.forward(); {
			_, err = t.read(blockPlace(index.value), &buf)
		}
	}
	return err
}

// An index's value is the block's number in its group, its offset and its size.
func appendBlockPlace(buf []byte, number int, p place) []byte {
	return le.AppendUint32(le.AppendUint32(append(buf, byte(number)), uint32(p.offset)), uint32(p.size))
}

func blockPlace(value []byte) place {
	return place{int64(le.Uint32(value[1:])), int64(le.Uint32(value[5:]))}
}

// openAlone returns the table in one file, which needs no manifest. If the file is not there, every read fails.
func openAlone(fs vfs.FS, dir, name string) *table {
	number, _ := tableNumber(name)
	t := &table{files: newFiles(fs, dir, 0, func(error) {}), number: number}
	if info, err := fs.Stat(t.path()); err == nil {
		t.size = info.Size()
	}
	return t
}

// ReadTable returns a key's value in one file, or nil if that cannot be had.
func ReadTable(fs vfs.FS, dir, name string, key []byte) []byte {
	t := openAlone(fs, dir, name)
	defer t.files.close()
	value, _, _ := new(tableCursor).get(t, key, hashOf(key))
	return value
}

// SalvageTable visits the entries of each block of one file that can be found, and passes its checksum.
func SalvageTable(fs vfs.FS, dir, name string, visit func(key, value []byte)) {
	t := openAlone(fs, dir, name)
	defer t.files.close()
	s, err := t.loadSummary()
	if err != nil {
		return
	}
	each := func(p place, buf *[]byte, visit func(key, value []byte)) {
		if data, err := t.read(p, buf); err == nil {
			var c blockCursor
			for c.open(data); c.forward(); {
				visit(c.key, slices.Clip(c.value))
			}
		}
	}
	var index, rows []byte
	for i := range s.groups {
		each(s.groups[i].index.place, &index, func(_, block []byte) { each(blockPlace(block), &rows, visit) })
	}
}
