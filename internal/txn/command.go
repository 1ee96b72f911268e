package txn

import "tidewater/internal/base/keys"

// Command is a point in the order of a transaction's writes. Each write is stamped with the latest number, and a read as of
// a number sees only the writes with lower stamps. A statement takes one as it begins, and so never sees what it writes itself,
// nor what its functions and triggers do. journal/command-numbers.md has the reasons.
type Command uint32

const (
	// Present is for a read that sees every write so far.
	Present Command = iota
	// firstCommand sees none.
	firstCommand
)

// Outset is the command before all of a transaction's writes.
const Outset = firstCommand

// sees reports whether a read as of c sees a write with a stamp.
func (c Command) sees(stamp Command) bool { return c == Present || stamp < c }

// history keeps the values that a transaction has written and then replaced, for the reads as of earlier commands.
type history struct {
	commands
	versions []version
	// remarks are in the order of their writes.
	remarks     []remark
	remarkTexts []byte
}

// commands numbers a transaction's writes.
type commands struct {
	// finished counts the commands that have had writes and been followed by another. It is bounded as the writes are.
	finished Command
	// used says that a write has the latest number.
	used bool
}

// stamp says when a value was written. It is zero for a row that has only the snapshot's value.
type stamp struct {
	command Command
	// older is 1 plus the index of the version that the value has replaced, or 0.
	older int32
}

// version is a value that has been replaced. A deletion has none.
type version struct {
	value []byte
	stamp
	// skip is like older, but may lead much further back, so that a search takes logarithmic time: a loop may rewrite one
	// row a million times under an open cursor. depth counts the row's versions up to this one.
	skip, depth int32
}

// emptied returns a history for another transaction, which uses the memory again if that is small.
func (h *history) emptied() history {
	if cap(h.versions) > smallAttempt || cap(h.remarks) > 4*smallAttempt || cap(h.remarkTexts) > 64*smallAttempt {
		return history{}
	}
	clear(h.versions)
	clear(h.remarks)
	return history{versions: h.versions[:0], remarks: h.remarks[:0], remarkTexts: h.remarkTexts[:0]}
}

// Command implements Tx.
func (h *commands) Command() Command {
	if h.used {
		h.finished, h.used = h.finished+1, false
	}
	return firstCommand + h.finished
}

// stamp returns the number of a write that is made now.
func (h *commands) stamp() Command {
	h.used = true
	return firstCommand + h.finished
}

// stampWrite comes before a row's value is replaced. Nobody can ask for one that the same command has written.
func (h *history) stampWrite(r *row) {
	now := h.stamp()
	if r.command != Present && r.command != now {
		previous := h.version(r.older)
		v := version{value: r.written, stamp: r.stamp, skip: r.older, depth: previous.depth + 1}
		// Two skips of one length are joined, so the lengths are those of a skew binary number.
		if skipped := h.version(previous.skip); previous.depth-skipped.depth == skipped.depth-h.version(skipped.skip).depth {
			v.skip = skipped.skip
		}
		h.versions = append(h.versions, v)
		r.older = int32(len(h.versions))
	}
	r.command = now
}

// version returns the one to which a link leads, which is zero at the end of a chain.
func (h *history) version(link int32) version {
	if link == 0 {
		return version{}
	}
	return h.versions[link-1]
}

// restoreStamp takes back the latest stampWrite that stands. The numbers themselves never go back.
func (h *history) restoreStamp(r *row, was stamp) {
	if r.older != was.older {
		h.versions[r.older-1] = version{}
		h.versions = h.versions[:r.older-1]
	}
	r.stamp = was
}

// everWritten includes a row that has been inserted and deleted again, which an earlier command may still see.
func (r *row) everWritten() bool { return r.op != 0 || r.older != 0 }

// valueAsOf returns what a command sees of a row, unless that is the snapshot's value.
func (h *history) valueAsOf(r *row, asOf Command) (value []byte, own bool) {
	if asOf.sees(r.command) {
		return r.written, r.op != 0
	}
	for link := r.older; link != 0; {
		v := h.version(link)
		if asOf.sees(v.command) {
			return v.value, true
		}
		if link = v.older; v.skip != 0 && !asOf.sees(h.version(v.skip).command) {
			link = v.skip
		}
	}
	return nil, r.op == keys.Insert // Nobody need fetch a row that is known to be absent.
}

// WrittenSince implements Tx.
func (b *Buffer) WrittenSince(key keys.Key, command Command) bool {
	i := b.find(key)
	return i >= 0 && !command.sees(b.rows[i].command)
}

// HasWritten implements Tx.
func (b *Buffer) HasWritten(table keys.Table) bool {
	for i := range b.rows {
		if r := &b.rows[i]; r.op != 0 && r.Key.Table() == table {
			return true
		}
	}
	return false
}

// HasWritten implements Tx.
func (a *attempt) HasWritten(table keys.Table) bool {
	return a.tables[table] != nil || a.Buffer.HasWritten(table)
}
