// Package replication sends the change feed out by PostgreSQL's logical replication: slots, the commands of a
// replication connection, and the messages of pgoutput. Errors are raised through package fail, unless they are returned.
//
// A position is a timestamp, which means the same at every node, and a slot is a row. So a reader can go on at any site.
// See journal/replication.md.
package replication

import (
	"math"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

const (
	// MaxSlots bounds the slots of a cluster.
	MaxSlots = 64
	// Plugin is the one format of changes.
	Plugin = "pgoutput"

	// A slot is free once its holder has not renewed it for leaseTime. A temporary one is gone after orphanTime.
	leaseTime, orphanTime = 4 * time.Second, time.Minute

	undefinedObject pgerr.Code = "42704"
	invalidArgument pgerr.Code = "22023"
	wrongState      pgerr.Code = "55000"
	inUse           pgerr.Code = "55006"
)

// LSN is a position in the order of commits. A commit begins at its timestamp, and ends one further.
type LSN uint64

// After returns the position that follows all commits up to a timestamp.
func After(at clock.Timestamp) LSN { return LSN(at) + 1 }

// passed is the inverse of After.
func (l LSN) passed() clock.Timestamp { return clock.Timestamp(min(l, math.MaxInt64)) - 1 }

// Value returns the position as a pg_lsn.
func (l LSN) Value() types.Value { return types.NewLSN(uint64(l)) }

func (l LSN) String() string { return types.Format(types.LSN, l.Value(), nil) }

// Current returns the position that follows every commit that has been acknowledged.
func Current(tx txn.Tx) (LSN, error) {
	_, err := tx.Changes(tx.Snapshot(), 0) // This insists on a fresh snapshot.
	return After(tx.Snapshot()), err
}

// Slot is how far one reader has come.
type Slot struct {
	Name     string
	Database uint32
	// Origin is where the slot began, and Confirmed the position before which its reader needs nothing more.
	Origin, Confirmed LSN
	// Exported says that any transaction may ask for the snapshot at Origin.
	Temporary, Exported bool
	// Holder, unless 0, names the Lease of the connection with the id Process. It was last renewed at Renewed.
	Holder  uint64
	Process uint32
	Renewed clock.Timestamp
}

// Fields implements wire.Value.
func (s *Slot) Fields(c *wire.Codec) {
	wire.String(c, &s.Name)
	wire.Int(c, &s.Database)
	wire.Fixed(c, &s.Origin)
	wire.Fixed(c, &s.Confirmed)
	wire.Flags(c, &s.Temporary, &s.Exported)
	wire.Fixed(c, &s.Holder)
	wire.Int(c, &s.Process)
	wire.Fixed(c, &s.Renewed)
}

// slotPrefix puts all slots in one bucket. No backup has them, since a restored cluster has another history.
var slotPrefix = slices.Clip(keys.Append(nil, keys.BackupTable, []byte("slot ")))

func slotKey(name string) keys.Key { return append(slotPrefix, name...) }

func (s *Slot) write(tx txn.Tx, op keys.Op) {
	fail.If(tx.Write(op, slotKey(s.Name), wire.Append(nil, s)))
}

// Active reports whether a connection holds the slot, as of a snapshot.
func (s *Slot) Active(at clock.Timestamp) bool { return s.Holder != 0 && at.Sub(s.Renewed) < leaseTime }

func (s *Slot) orphaned(at clock.Timestamp) bool {
	return s.Temporary && at.Sub(s.Renewed) >= orphanTime
}

// Retention says whether the commit logs have what a slot's reader needs next.
type Retention uint8

const (
	// Reserved says that they do, and Lost that they never will again.
	Reserved Retention = iota
	Lost
	// OutOfReach says that the nodes which could tell do not answer.
	OutOfReach
)

// Retention asks the logs for the slot's next commit.
func (s *Slot) Retention(tx txn.Tx) Retention {
	_, err := tx.Changes(s.Confirmed.passed(), 1)
	if err == nil {
		return Reserved
	}
	switch pgerr.From(err).Code {
	case pgerr.SnapshotTooOld:
		return Lost
	case pgerr.CannotServe:
		return OutOfReach
	}
	return fail.Must(OutOfReach, err)
}

// Slots returns those of all databases, by name.
func Slots(tx txn.Tx) []*Slot {
	return slices.DeleteFunc(stored(tx), func(s *Slot) bool { return s.orphaned(tx.Snapshot()) })
}

// Passed returns, for each slot, the timestamp up to which its reader needs no commit.
func Passed(tx txn.Tx) (passed []clock.Timestamp, err error) {
	defer fail.Catch(&err)
	for _, s := range Slots(tx) {
		passed = append(passed, s.Confirmed.passed())
	}
	return passed, nil
}

func stored(tx txn.Tx) (all []*Slot) {
	start := slotPrefix.Columns()
	span := keys.Span{Table: keys.BackupTable, Start: start, End: keys.PrefixEnd(start), Narrow: true, Bucket: slotPrefix.Bucket()}
	fail.If(tx.Scan(span, txn.ScanOptions{}, func(_ keys.Key, value []byte) (bool, error) {
		all = append(all, new(Slot))
		return true, wire.Decode(value, all[len(all)-1])
	}))
	return all
}

func read(tx txn.Tx, name string) *Slot {
	value, s := fail.Must(tx.Get(slotKey(name), txn.Guard)), new(Slot)
	if value == nil {
		return nil
	}
	return fail.Must(s, wire.Decode(value, s))
}

// Find returns a slot that must exist. One that is DroppedLate is found even as an orphan, until a new slot needs its name or its room.
func Find(tx txn.Tx, name string) *Slot {
	if len(name) <= maxName {
		if s := read(tx, name); s != nil && (!s.orphaned(tx.Snapshot()) || DroppedLate(name)) {
			return s
		}
	}
	fail.With(undefinedObject, "replication slot %q does not exist", name)
	return nil
}

// FindIdle is Find for a slot that no connection may be holding.
func FindIdle(tx txn.Tx, name string) *Slot {
	s := Find(tx, name)
	if s.Active(tx.Snapshot()) {
		fail.With(inUse, "replication slot %q is active for PID %d", name, int32(s.Process))
	}
	return s
}

// RequireIn refuses a slot of another database.
func (s *Slot) RequireIn(database uint32) {
	if s.Database != database {
		fail.With(wrongState, "replication slot %q was not created in this database", s.Name)
	}
}

// Create stores a new slot, which begins after the transaction's snapshot unless it has an Origin.
func (s *Slot) Create(tx txn.Tx, plugin string) {
	switch {
	case len(s.Name) > maxName:
		fail.With("42622", "replication slot name %q is too long", s.Name)
	case s.Name == "" || strings.Trim(s.Name, "abcdefghijklmnopqrstuvwxyz0123456789_") != "":
		fail.With("42602", "replication slot name %q may only contain lower case letters, numbers, and the underscore character", s.Name)
	case plugin != Plugin:
		fail.With(pgerr.NotSupported, "the output plugin %q is not supported; use %s", plugin, Plugin)
	}
	if s.Origin == 0 {
		s.Origin = fail.Must(Current(tx))
	}
	names := readNames(tx)
	for _, name := range names {
		if name != s.Name && len(names) < MaxSlots {
			continue
		}
		if old := read(tx, name); old.orphaned(tx.Snapshot()) {
			old.Drop(tx)
		}
	}
	if names = readNames(tx); slices.Contains(names, s.Name) {
		fail.With("42710", "replication slot %q already exists", s.Name)
	} else if len(names) >= MaxSlots {
		fail.With("53400", "all %d replication slots are in use; drop one", MaxSlots)
	}
	writeNames(tx, append(names, s.Name))
	s.Confirmed, s.Renewed = s.Origin, tx.Snapshot()
	s.write(tx, keys.Insert)
}

const maxName = 63

// namesKey is the row that lists all slots. To count them by a scan would conflict with every renewal of a lease.
var namesKey = keys.Append(nil, keys.BackupTable, []byte("slots"))

func readNames(tx txn.Tx) []string {
	return strings.Fields(string(fail.Must(tx.Get(namesKey, txn.Guard))))
}

func writeNames(tx txn.Tx, names []string) {
	op := keys.Update
	if fail.Must(tx.Get(namesKey, txn.Guard)) == nil {
		op = keys.Insert
	}
	fail.If(tx.Write(op, namesKey, []byte(" "+strings.Join(names, " "))))
}

// Drop removes a slot that the transaction has found.
func (s *Slot) Drop(tx txn.Tx) {
	writeNames(tx, slices.DeleteFunc(readNames(tx), func(name string) bool { return name == s.Name }))
	fail.If(tx.Write(keys.Delete, slotKey(s.Name), nil))
}

// Advance confirms a position, and stores the slot. It never moves back, nor into the future.
func (s *Slot) Advance(tx txn.Tx, to LSN) {
	s.Confirmed = max(s.Confirmed, min(to, After(tx.Snapshot())))
	s.write(tx, keys.Update)
}

// Authorize refuses a role that may not use slots. A nil role is a superuser.
func Authorize(role *catalog.Role) error {
	if role == nil || role.Superuser || role.Replication {
		return nil
	}
	return pgerr.New("42501", "must be superuser or replication role to use replication slots")
}
