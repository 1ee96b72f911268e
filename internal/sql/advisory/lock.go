// Package advisory has the locks that clients ask for by name: advisory locks, and those of LOCK TABLE.
//
// A lock is a row, with its holders and its queue, so transactions make it exclusive across sites. A
// node holds locks under a lease, which it renews every second. Whoever finds a lock held under a lease
// that has fallen silent revokes that. Time decides only when this happens: every transaction of a holder
// reads its Fence, so none commits after a revocation, whatever the holder believes.
package advisory

import (
	"encoding/binary"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Space says what kind of number names a lock.
type Space uint8

// The spaces.
const (
	OneKey Space = iota
	TwoKeys
	Relation
	// These are of format 11. A transaction that has an id holds a lock of its own, and so does a connection that has a replication origin.
	Transaction
	Origin
)

// Name names a lock.
type Name struct {
	Database uint32
	Space    Space
	ID       int64
}

// OfDefinition names the lock that a role's loaders hold on a definition. It is like that of a table, but has the role's OID in the
// place of a database's. A definition spans schemas, so a role could otherwise hold up the changes of tables that are not its own.
func OfDefinition(role uint32, d keys.Definition) Name { return Name{role, Relation, int64(uint32(d))} }

// Mode is one of PostgreSQL's modes of locks, with its number.
type Mode uint8

// The modes. Advisory locks have only Share and Exclusive.
const (
	AccessShare Mode = iota + 1
	RowShare
	RowExclusive
	ShareUpdateExclusive
	Share
	ShareRowExclusive
	Exclusive
	AccessExclusive
)

// conflicts has an x for each pair of modes that exclude each other.
var conflicts = [...]string{
	AccessShare:          ".......x",
	RowShare:             "......xx",
	RowExclusive:         "....xxxx",
	ShareUpdateExclusive: "...xxxxx",
	Share:                "..xx.xxx",
	ShareRowExclusive:    "..xxxxxx",
	Exclusive:            ".xxxxxxx",
	AccessExclusive:      "xxxxxxxx",
}

// Excludes reports whether two connections cannot hold a lock in the two modes at once.
func (m Mode) Excludes(other Mode) bool { return conflicts[m][other-1] == 'x' }

// Claim is a lock in a mode.
type Claim struct {
	Name
	Mode Mode
}

// holderID is unique among the holders that there are at one time. A lease gives that of a closed one to another.
type holderID struct {
	// lease is random.
	lease, number uint64
}

type entry struct {
	holder holderID
	mode   Mode
}

func (e entry) excludes(other entry) bool {
	return e.holder != other.holder && e.mode.Excludes(other.mode)
}

// queue is the row of a lock. There is none for a lock that is free.
type queue struct{ held, waiting []entry }

// maxEntries bounds the holders and the waiters of one lock, since each of them rewrites its row.
const maxEntries = 2048

// admits reports whether an entry may hold the lock ahead of those that wait. As in PostgreSQL, one that
// holds it already, in any mode, need not wait behind those that wait for it.
func (q *queue) admits(e entry, ahead []entry) bool {
	if slices.ContainsFunc(q.held, e.excludes) {
		return false
	}
	return !slices.ContainsFunc(ahead, e.excludes) || slices.ContainsFunc(q.held, func(h entry) bool { return h.holder == e.holder })
}

// remove takes entries out, and gives the lock to those whose turn it then is.
func (q *queue) remove(gone func(entry) bool) {
	q.held = slices.DeleteFunc(q.held, gone)
	var still []entry
	for _, e := range q.waiting {
		switch {
		case gone(e):
		case q.admits(e, still):
			q.held = append(q.held, e)
		default:
			still = append(still, e)
		}
	}
	q.waiting = still
}

// leases returns each lease that the queue has.
func (q *queue) leases() (list []uint64) {
	for _, e := range slices.Concat(q.held, q.waiting) {
		if !slices.Contains(list, e.holder.lease) {
			list = append(list, e.holder.lease)
		}
	}
	return list
}

func (n *Name) Fields(c *wire.Codec) {
	wire.Int(c, &n.Database)
	wire.Int(c, &n.Space)
	wire.Int(c, &n.ID)
}

func (m *Mode) Fields(c *wire.Codec) {
	wire.Int(c, m)
	c.Require(AccessShare <= *m && *m <= AccessExclusive)
}

func (cl *Claim) Fields(c *wire.Codec) {
	cl.Name.Fields(c)
	cl.Mode.Fields(c)
}

func (h *holderID) Fields(c *wire.Codec) {
	wire.Fixed(c, &h.lease)
	wire.Int(c, &h.number)
}

func (e *entry) Fields(c *wire.Codec) {
	e.holder.Fields(c)
	e.mode.Fields(c)
}

func (q *queue) Fields(c *wire.Codec) {
	wire.Slice(c, &q.held)
	wire.Slice(c, &q.waiting)
}

// The rows of keys.LockTable begin with one of these.
const (
	// queueRow is a lock's queue.
	queueRow = iota
	// beatRow has the time at which a lease was last renewed.
	beatRow
	// waitRow has the lock that a holder of others waits for, or once did.
	waitRow
)

func (n Name) key() keys.Key {
	return keys.Append(nil, keys.LockTable, wire.Append([]byte{queueRow}, &n))
}

func beatKey(lease uint64) keys.Key {
	return keys.Append(nil, keys.LockTable, binary.BigEndian.AppendUint64([]byte{beatRow}, lease))
}

func (h holderID) waitKey() keys.Key {
	return keys.Append(nil, keys.LockTable, wire.Append([]byte{waitRow}, &h))
}

// load reads a row, and leaves v alone if there is none.
func load(tx txn.Tx, key keys.Key, v wire.Value) (found bool, err error) {
	value, err := tx.Get(key, txn.Guard)
	if value == nil || err != nil {
		return false, err
	}
	return true, wire.Decode(value, v)
}

// save gives a row a value, or removes it if that is nil.
func save(tx txn.Tx, key keys.Key, value []byte) error {
	switch old, err := tx.Get(key, txn.Guard); {
	case err != nil || slices.Equal(old, value):
		return err
	case old == nil:
		return tx.Write(keys.Insert, key, value)
	case value == nil:
		return tx.Write(keys.Delete, key, nil)
	}
	return tx.Write(keys.Update, key, value)
}

func (q *queue) save(tx txn.Tx, name Name) error {
	if name.Space == Relation {
		if err := q.setBarrier(tx, name); err != nil {
			return err
		}
	}
	if len(q.held) == 0 {
		return save(tx, name.key(), nil)
	}
	return save(tx, name.key(), wire.Append(nil, q))
}
