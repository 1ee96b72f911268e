package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/changefeed"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

var network = binary.BigEndian

// Message is one of pgoutput's. Its Data lasts until the next.
type Message struct {
	LSN  LSN
	XID  uint32
	Data []byte
}

// encoder turns the changes of commits into messages.
type encoder struct {
	Options
	zone *time.Location
	emit func(Message)
	// progress, if not nil, is called now and then while there is nothing to emit.
	progress func()
	// hold, if not nil, keeps emit from waiting for the reader until its result is called.
	hold func() (send func())
	// lead is how far timestamps are ahead of the time of day.
	lead time.Duration

	run       *exec.Run
	schema    *plan.Schema
	names     *names
	relations map[keys.Table]*relation
	// described has the last Relation message for each OID.
	described map[uint32]string

	commit *txn.Commit
	// next is the position of the commit's next change, or 0 until its Begin has been sent.
	next LSN
	// sent counts its changes so far, and most is as for positionOf.
	sent, most int
	// emptied are the tables of a Truncate that has yet to be sent. Those that refer to each other must be in one.
	emptied []uint32
	// emptiedWith has all the options with which the commit has emptied each table so far.
	emptiedWith map[uint32]catalog.TruncateOptions
	buf         []byte
}

// epoch2000 is what PostgreSQL counts microseconds from, in those since 1970.
const epoch2000 = 946_684_800_000_000

func appendTime(dst []byte, nanoseconds int64) []byte {
	return network.AppendUint64(dst, uint64(nanoseconds/1000-epoch2000))
}

func (e *encoder) commitTime() int64 { return int64(e.commit.Timestamp.Add(-e.lead)) }

// xid only tells a commit from its neighbours. The numbers below 3 have meanings of their own.
func (e *encoder) xid() uint32 { return 3 + uint32(e.commit.Timestamp%(1<<31-3)) }

func (e *encoder) send(data []byte) {
	e.buf = data[:0]
	e.emit(Message{e.next, e.xid(), data})
}

// begin is put off until a commit's first change, since most may have none that is published.
func (e *encoder) begin() {
	e.sent, e.most, e.emptiedWith = 0, keys.MostChanges(e.commit.Writes), nil
	e.next = positionOf(e.commit, e.most, 0)
	m := network.AppendUint64(append(e.buf, 'B'), uint64(e.commit.Timestamp))
	e.send(network.AppendUint32(appendTime(m, e.commitTime()), e.xid()))
}

func (e *encoder) advance() {
	e.sent++
	e.next = positionOf(e.commit, e.most, e.sent)
}

func (e *encoder) end() {
	if e.next == 0 {
		return
	}
	e.sendTruncate()
	e.next = After(e.commit.Timestamp)
	m := network.AppendUint64(append(e.buf, 'C', 0), uint64(e.commit.Timestamp))
	e.send(appendTime(network.AppendUint64(m, uint64(e.next)), e.commitTime()))
	if e.next = 0; cap(e.buf) > keptBytes {
		e.buf, e.relations = nil, map[keys.Table]*relation{}
	}
}

// keptBytes bounds the row that an idle encoder holds on to.
const keptBytes = 1 << 20

var actions = [...]catalog.Events{keys.Insert: catalog.OnInsert, keys.Update: catalog.OnUpdate, keys.Delete: catalog.OnDelete}

func (e *encoder) relationOf(t *exec.Table) *relation {
	r := e.relations[t.ID]
	if r == nil || r.table != t {
		r = newRelation(e.schema, t, e.names.requireAll())
		e.relations[t.ID] = r
	}
	return r
}

func (e *encoder) sendsAny(t *exec.Table) bool { return e.relationOf(t).actions != 0 }

func (e *encoder) sendsTruncate(t *exec.Table) bool {
	return e.relationOf(t).actions&catalog.OnTruncate != 0
}

func (e *encoder) maySplit(t *exec.Table) bool { return e.relationOf(t).writesAlike }

func (e *encoder) change(c changefeed.Change) bool {
	r, action := e.relationOf(c.Table), actions[c.Op]
	if c.BeginsStatement {
		e.sendTruncate()
		clear(e.emptiedWith)
	}
	if c.Empties() {
		action = catalog.OnTruncate
	}
	if r.actions&action == 0 {
		return true
	}
	if action != catalog.OnTruncate {
		if size := decodedSize(&c); size > keptBytes {
			defer e.claimRoom(r, size)()
		}
		if c.Op = r.load(e.run, &c); c.Op == 0 {
			return true
		}
	}
	if e.next == 0 {
		e.begin()
	}
	if action != catalog.OnTruncate {
		e.sendTruncate()
	}
	if e.described[r.shown.OID] != r.describe() {
		e.sendRelation(r)
	}
	if action != catalog.OnTruncate {
		e.send(e.appendChange(e.buf, r, &c))
		e.advance()
	} else {
		e.noteTruncate(r, c.Key)
	}
	return true
}

func (e *encoder) noteTruncate(r *relation, key keys.Key) {
	if !slices.Contains(e.emptied, r.shown.OID) {
		e.emptied = append(e.emptied, r.shown.OID)
	}
	if _, endsID := key.EmptiedTable(); !endsID {
		return // Any options that are stored for the id are those of a later TRUNCATE.
	}
	if options := e.run.Get(catalog.TruncatedKey(r.table.ID), txn.Plain); options != nil {
		if e.emptiedWith == nil {
			e.emptiedWith = map[uint32]catalog.TruncateOptions{}
		}
		e.emptiedWith[r.shown.OID] |= catalog.TruncateOptions(options[0])
	}
}

func (e *encoder) sendRelation(r *relation) {
	for _, c := range r.columns {
		if !c.typ.HasEnum() {
			continue
		}
		schema, name := "", "text" // A type that has been dropped since goes as its labels.
		if enum := catalog.Find(e.schema.Catalog.Enums, func(enum *catalog.Enum) bool { return enum.OID == c.typ.OID&^1 }); enum != nil {
			schema, name = enum.Schema, enum.Name
		}
		if c.typ.IsArray() {
			name = "_" + name
		}
		e.send(appendName(appendName(network.AppendUint32(append(e.buf, 'Y'), c.typ.OID), schema), name))
	}
	e.described[r.shown.OID] = r.describe()
	e.send(append(e.buf, r.describe()...))
}

// sendTruncate sends one message for each set of options. Each has all the tables that were emptied with those or more,
// and so all that refer to one of them.
func (e *encoder) sendTruncate() {
	for options := catalog.TruncateOptions(0); options <= catalog.TruncateCascade|catalog.TruncateRestartIdentity && e.emptied != nil; options++ {
		if !slices.ContainsFunc(e.emptied, func(oid uint32) bool { return e.emptiedWith[oid] == options }) {
			continue
		}
		tables := slices.DeleteFunc(slices.Clone(e.emptied), func(oid uint32) bool { return e.emptiedWith[oid]&options != options })
		m := append(network.AppendUint32(append(e.buf, 'T'), uint32(len(tables))), byte(options))
		for _, oid := range tables {
			m = network.AppendUint32(m, oid)
		}
		e.send(m)
		e.advance()
	}
	e.emptied = nil
}

func (e *encoder) appendChange(m []byte, r *relation, c *changefeed.Change) []byte {
	m = network.AppendUint32(append(m, " IUD"[c.Op]), r.shown.OID)
	switch {
	case c.Op == keys.Insert:
	case c.Old != nil && r.table.Replication.Identity == catalog.ByWholeRow:
		m = e.appendTuple(m, oldTuple, r, r.oldRow)
	case c.Op == keys.Delete || hasOldRow(c) && r.identityChanged():
		m = e.appendTuple(m, keyTuple, r, r.oldRow)
	}
	if c.Op != keys.Delete {
		m = e.appendTuple(m, newTuple, r, r.row)
	}
	return m
}

type tupleKind byte

const newTuple, oldTuple, keyTuple tupleKind = 'N', 'O', 'K'

func (e *encoder) appendTuple(m []byte, kind tupleKind, r *relation, row []types.Value) []byte {
	m = network.AppendUint16(append(m, byte(kind)), uint16(len(r.columns)))
	for i, c := range r.columns {
		v, start := row[c.ordinal], len(m)+5
		switch {
		case v.IsNull() || kind == keyTuple && !c.inIdentity:
			m = append(m, 'n')
			continue
		case e.Binary:
			m = types.AppendBinary(append(m, 'b', 0, 0, 0, 0), c.typ, v)
		default:
			if show := r.showers[i]; show != nil {
				v = show(e.run, v)
			}
			m = types.AppendText(append(m, 't', 0, 0, 0, 0), c.typ, v, e.zone)
		}
		network.PutUint32(m[start-4:], uint32(len(m)-start))
	}
	return m
}
