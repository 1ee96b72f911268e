package replication

import (
	"slices"
	"strings"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

const (
	// maxOrigins bounds the rows that each creation reads.
	maxOrigins    = 1024
	maxOriginName = 512
)

// Origin is how far a tool has come in applying another database's changes here. It is written with those changes, so the two agree after any fault.
type Origin struct {
	ID     uint32
	Name   string
	Remote LSN
}

// Fields implements wire.Value.
func (o *Origin) Fields(c *wire.Codec) {
	wire.Int(c, &o.ID)
	wire.String(c, &o.Name)
	wire.Fixed(c, &o.Remote)
}

// Like slots, origins are of the cluster, and in no backup. One row lists them without their positions, so that a transaction which applies
// changes touches only the row of its own.
var originsKey = keys.Append(nil, keys.BackupTable, []byte("origins"))

func originKey(id uint32) keys.Key {
	return keys.Append(nil, keys.BackupTable, network.AppendUint32([]byte("origin "), id))
}

// OriginList is all of a cluster's.
type OriginList []Origin

// Fields implements wire.Value.
func (l *OriginList) Fields(c *wire.Codec) { wire.Slice(c, (*[]Origin)(l)) }

// Origins returns them in the order of their ids, without their positions.
func Origins(r *exec.Run) (all OriginList) {
	if value := r.Get(originsKey, txn.Guard); value != nil {
		fail.If(wire.Decode(value, &all))
	}
	return all
}

// ID returns that of the origin with a name, or 0.
func (l OriginList) ID(name string) uint32 {
	if i := slices.IndexFunc(l, func(o Origin) bool { return o.Name == name }); i >= 0 {
		return l[i].ID
	}
	return 0
}

// RequireOrigin returns the id of one that must exist.
func RequireOrigin(r *exec.Run, name string) uint32 {
	id := Origins(r).ID(name)
	if id == 0 {
		fail.With(undefinedObject, "replication origin %q does not exist", name)
	}
	return id
}

// CreateOrigin gives a new one the least id that is free.
func CreateOrigin(r *exec.Run, name string) uint32 {
	all, place := Origins(r), 0
	switch {
	case strings.HasPrefix(name, "pg_"):
		fail.With("42939", "replication origin name %q is reserved", name)
	case all.ID(name) != 0:
		fail.With(pgerr.UniqueViolation, "replication origin %q already exists", name)
	case len(all) == maxOrigins || len(name) > maxOriginName:
		fail.With(pgerr.LimitExceeded, "a cluster may have %d replication origins, whose names may have %d bytes", maxOrigins, maxOriginName)
	}
	for place < len(all) && all[place].ID == uint32(place+1) {
		place++
	}
	all = slices.Insert(all, place, Origin{ID: uint32(place + 1), Name: name})
	r.Put(originsKey, wire.Append(nil, &all))
	r.Write(keys.Insert, originKey(all[place].ID), wire.Append(nil, &all[place]))
	return all[place].ID
}

// DropOrigin removes one that exists.
func DropOrigin(r *exec.Run, id uint32) {
	all := slices.DeleteFunc(Origins(r), func(o Origin) bool { return o.ID == id })
	r.Put(originsKey, wire.Append(nil, &all))
	r.Write(keys.Delete, originKey(id), nil)
}

// LoadOrigin returns one with its position.
func LoadOrigin(r *exec.Run, id uint32) (o Origin) {
	value := r.Get(originKey(id), txn.Guard)
	if value == nil {
		fail.With(undefinedObject, "replication origin with ID %d does not exist", id)
	}
	fail.If(wire.Decode(value, &o))
	return o
}

// MoveTo gives an origin that has been loaded another position.
func (o Origin) MoveTo(r *exec.Run, remote LSN) {
	o.Remote = remote
	r.Write(keys.Update, originKey(o.ID), wire.Append(nil, &o))
}
