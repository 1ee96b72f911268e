package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
)

// In the Engine a row lies under its own key. Its value is its version, with the top bit set if it
// is deleted, and then its content. Table 0 of bucket 0 is the store's own.
var checkpointKey = []byte("\x00\x00\x00\x00\x00checkpoint")

// spareCheckpointKey has the same value, at the other end of the files. Without a checkpoint no row is of any use.
var spareCheckpointKey = []byte("\xff\xff\xff\xff\xffcheckpoint")

// quarantineKey has the ranges that are withheld, and progressKey how far copies have been compared. Either may be missing.
var quarantineKey, progressKey = []byte("\x00\x00\x00\x00\x00quarantine"), []byte("\x00\x00\x00\x00\x00progress")

// unprovenKey has the checkpoint's unproven buckets. It is missing if there have been none.
var unprovenKey = []byte("\x00\x00\x00\x00\x00unproven")

const (
	// These begin the entries of the two expiry queues.
	tombstonePrefix = "\x00\x00\x00\x00\x00expiry"
	namePrefix      = "\x00\x00\x00\x00\x00names"
	// discardPrefix begins those of the discardQueue.
	discardPrefix = "\x00\x00\x00\x00\x00discard"

	headerLen  = 8
	deletedBit = 1 << 63
)

func headerOf(version clock.Timestamp, content []byte) uint64 {
	if content == nil {
		return uint64(version) | deletedBit
	}
	return uint64(version)
}

func appendValue(buf []byte, row recent.Row) []byte {
	return append(binary.BigEndian.AppendUint64(buf, headerOf(row.Version, row.Value)), row.Value...)
}

func isTombstone(value []byte) bool {
	return len(value) == headerLen && binary.BigEndian.Uint64(value)&deletedBit != 0
}

// parseRow returns a Row that points into key and value. An empty value is a key never written, or
// one that an Iterator could not read, and will report.
func parseRow(key keys.Key, value []byte) recent.Row {
	version, content := parseValue(value)
	return recent.Row{Key: key, Version: version, Value: content}
}

func parseValue(value []byte) (version clock.Timestamp, content []byte) {
	if len(value) == 0 {
		return 0, nil
	}
	header := binary.BigEndian.Uint64(value)
	if header&deletedBit == 0 {
		content = value[headerLen:len(value):len(value)]
	}
	return clock.Timestamp(header &^ deletedBit), content
}

// partitionKey returns the key that has these columns in a bucket and a table.
func partitionKey(bucket keys.Bucket, table keys.Table, columns []byte) []byte {
	buf := append(make([]byte, 0, keys.HeaderLen+len(columns)), byte(bucket))
	return append(binary.BigEndian.AppendUint32(buf, uint32(table)), columns...)
}

// bucketBounds returns the bounds of all rows in a bucket.
func bucketBounds(bucket keys.Bucket) (start, end []byte) {
	return partitionKey(bucket, 1, nil), partitionKey(bucket, ^keys.Table(0), nil)
}

// checkpoint is written with every layer, and says what the Engine holds: for the complete buckets,
// exactly the commits up to at. So a store that loses its newest batches is merely behind.
type checkpoint struct {
	at       clock.Timestamp
	complete keys.Set
	// running is how long processes have had the store open, in all: see runningTime.
	running time.Duration
	owner   cluster.Owner
	// boot is that of the owner's process, or 0 before format 6.
	boot cluster.Boot
	// epoch and founder are as in Store.Epoch.
	epoch   cluster.EpochNumber
	founder cluster.Boot
	// staging is nil if the Engine has no pieces. It never changes.
	staging *staging
	// unproven is as in Store.Unproven. It has a key of its own, which earlier releases pass over.
	unproven keys.Set
}

// links returns how many large commits have yet to be moved.
func (p *checkpoint) links() int {
	if p.staging == nil {
		return 0
	}
	return len(p.staging.links)
}

func (p *checkpoint) Fields(c *wire.Codec) {
	wire.Fixed(c, &p.at)
	p.complete.Fields(c)
	wire.Int(c, &p.running)
	if c.Since(wire.Format5) {
		p.owner.Fields(c)
	}
	if c.Since(wire.Format6) {
		wire.Fixed(c, &p.boot)
	}
	if c.Since(wire.Format8) {
		wire.Int(c, &p.epoch)
		wire.Fixed(c, &p.founder)
	}
	if c.Since(wire.Format9) {
		g := copyOf(p.staging)
		if g.Fields(c); c.Decoding() {
			p.staging = g.frozen()
		}
	}
}

func (p *checkpoint) encode() []byte { return encodeStamped(p) }

func readCheckpoint(s Snapshot) (checkpoint, error) {
	value, err := s.Get(checkpointKey)
	if err != nil {
		if spare := readSpareCheckpoint(s); spare != nil {
			value, err = spare, nil
		}
	}
	switch {
	case isRefusal(err):
		return checkpoint{}, fmt.Errorf("the store cannot be read: %w", err)
	case err != nil:
		return checkpoint{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	case len(value) == 0:
		// An empty store has every commit up to the beginning of time.
		return checkpoint{complete: keys.All}, nil
	}
	if err := wire.Spoken.CheckFile("the store", wire.Format(value[0])); err != nil {
		return checkpoint{}, err
	}
	var p checkpoint
	if err := wire.Format(value[0]).Decode(value[1:], &p); err != nil {
		return p, fmt.Errorf("%w: its checkpoint is unreadable", ErrDamaged)
	}
	p.unproven = readUnproven(s)
	return p, nil
}

// readSpareCheckpoint returns nil if it cannot. It iterates, since a Get needs the files' filters too.
func readSpareCheckpoint(s Snapshot) (value []byte) {
	it, err := s.Iterate(spareCheckpointKey, successor(spareCheckpointKey))
	if err != nil {
		return nil
	}
	if it.First() {
		value = bytes.Clone(it.Value())
	}
	if it.Close() != nil {
		return nil
	}
	return value
}
