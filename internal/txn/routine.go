package txn

import (
	"bytes"
	"encoding/binary"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// A call's template and arguments each begin with this package's part, as a program does, and go on with SQL's.

// NewTemplate returns the template of a role's calls, given SQL's part of it. Calls that onlyRead are sent back if they come to write.
// The writes of others cannot be counted against a share of the disks, so there must be none while those are short.
func NewTemplate(role string, onlyRead bool, sql []byte) *adjudicator.Template {
	header := clientOfRole(role)
	if onlyRead {
		header |= onlyReads
	}
	c := wire.Encoder(binary.LittleEndian.AppendUint16(nil, header))
	wire.Int(&c, new(programFormat))
	return &adjudicator.Template{Bytes: append(c.Buffer(), sql...)}
}

// BeginArguments appends the start of a call's arguments, to which the caller appends SQL's part. name is the transaction's, or "".
func BeginArguments(dst []byte, name string) []byte {
	c := wire.Encoder(dst)
	wire.String(&c, &name)
	return c.Buffer()
}

// Routines returns the Open of an adjudicator.Reruns. The routines that open returns are given only SQL's parts of the
// template and the arguments, and their Program is one for a Rerun. Their Run must give up a call that does not commit.
func Routines(open func(template []byte) adjudicator.Routine) func(template []byte) adjudicator.Routine {
	return func(template []byte) adjudicator.Routine {
		c := wire.Decoder(template[min(clientBytes, len(template)):])
		var format wire.Format
		if wire.Int(&c, &format); format != programFormat || template[0]&storesLittle != 0 {
			return nil
		}
		sql := open(c.Buffer())
		if sql == nil {
			return nil
		}
		checker, _ := sql.(OwnersChecker)
		return &routine{sql: sql, checker: checker, header: template[:len(template)-len(c.Buffer())]}
	}
}

// routine adds a transaction's name, and the limits of a rerun, to one of SQL's routines.
type routine struct {
	sql adjudicator.Routine
	// checker is sql, or nil.
	checker OwnersChecker
	header  []byte
	// These are reused from one call to the next.
	name         keys.Key
	owners, fate []byte
	writes       []keys.Write
}

// split returns the key of a call's name, or nil, and SQL's part of its arguments.
func (r *routine) split(arguments []byte) (name keys.Key, rest []byte, ok bool) {
	if len(arguments) > 0 && arguments[0] == 0 {
		return nil, arguments[1:], true
	}
	return r.splitNamed(arguments)
}

func (r *routine) splitNamed(arguments []byte) (name keys.Key, rest []byte, ok bool) {
	size, n := binary.Uvarint(arguments)
	if n <= 0 || size > uint64(len(arguments)-n) {
		return nil, nil, false
	}
	if size > 0 {
		text, of, _ := bytes.Cut(arguments[n:n+int(size)], []byte(ownersMark))
		if len(text) > maxNameLen {
			return nil, nil, false
		}
		r.name, r.owners = keys.Append(r.name[:0], keys.NameTable, text), append(r.owners[:0], of...)
		name = r.name
	}
	return name, arguments[n+int(size):], true
}

// Keys implements adjudicator.Routine.
func (r *routine) Keys(arguments []byte, l *keys.List) {
	if name, rest, ok := r.split(arguments); ok {
		if r.sql.Keys(rest, l); name != nil {
			l.Add(name, nil)
		}
	}
}

// Run implements adjudicator.Routine.
func (r *routine) Run(source adjudicator.Source, schema uint64, arguments []byte, allowed time.Duration) *adjudicator.Result {
	name, rest, ok := r.split(arguments)
	if !ok || name != nil && len(source.Get(name)) > 0 {
		return nil
	}
	result := r.sql.Run(source, schema, rest, allowed)
	if result == nil {
		return nil
	}
	if result.Client = clientOf(r.header); result.Ending != adjudicator.Finished {
		return result
	}
	size := len(result.Answer)
	for i := range result.Writes {
		size += len(result.Writes[i].Key) + len(result.Writes[i].Value)
	}
	mustNotWrite := r.OnlyReads() && len(result.Writes)+len(result.Locked)+len(name) > 0 // Its gateway may have given it up.
	if size > maxRerunBytes || mustNotWrite || name != nil && r.checker != nil && !r.checker.OwnersHold(r.owners) {
		result.Ending = adjudicator.NeedsGateway
		return result
	}
	if name != nil {
		r.fate = Fates(nil).appendRow(r.fate[:0], nameCommitted, Owners(r.owners))
		r.writes = append(append(r.writes[:0], result.Writes...), keys.Write{Op: keys.Insert, Key: name, Value: r.fate})
		if result.Writes = r.writes; result.Flat {
			result.Hashes = append(result.Hashes, name.Hash())
		}
	}
	result.Work += time.Duration(size/bytesPerStep) * StepWork
	return result
}

// OnlyReads implements adjudicator.Reader.
func (r *routine) OnlyReads() bool { return isRead(r.header) }

// Program implements adjudicator.Routine.
func (r *routine) Program(dst, arguments []byte) []byte {
	_, rest, ok := r.split(arguments)
	if dst = append(dst, r.header...); !ok {
		return dst // A Runner sends it back.
	}
	return r.sql.Program(append(dst, arguments[:len(arguments)-len(rest)]...), rest)
}
