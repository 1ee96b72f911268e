package txn

import (
	"bytes"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// At READ COMMITTED, a client may read a balance, add to it, and write the sum after another has changed the row. PostgreSQL lets
// that erase the other's change. Here the transaction remembers what it has seen (looks.go), and such a write gets 40001.

// Layout is how a table's rows are stored in one version of the schema.
type Layout interface {
	// ChangedFields returns those of some in which two values of a row differ.
	ChangedFields(among keys.FieldSet, was, is []byte) keys.FieldSet
	// NamesOf and FieldsNamed lead from one Layout to another.
	NamesOf(keys.FieldSet) []string
	FieldsNamed([]string) keys.FieldSet
	// Lineage returns numbers that outlast a rewrite: the table's, and that which it shares with the other partitions.
	Lineage() (table, root uint32)
}

// Shower is a Tx that wants to know which of the rows that a query goes through are returned or locked.
type Shower interface {
	// Show follows a read of the row. use has the columns that go into the result.
	Show(row keys.Key, use *Use)
}

// Overwrite describes an update or a deletion. It must not change.
type Overwrite struct {
	Layout Layout
	// Kin are the tables between which the row can move: all partitions, or the table alone.
	Kin []keys.Table
	// Blind has the columns that it sets without looking at them. Of the others it looks at Seen, and gives the client Returned.
	Blind, Seen, Returned keys.FieldSet
	// Rereads says that the statement also reads its table in a subquery or a join, which may be how it looks at the row.
	Rereads bool
}

var errLostUpdate = &pgerr.Error{
	Code:    pgerr.SerializationFailure,
	Message: "could not serialize access, since the update would overwrite a change that this transaction has not seen",
	Detail:  "The transaction read a column of the row without a lock, and another has changed that column since.",
	Hint:    "Try the transaction again. To avoid this, read the row FOR UPDATE, or compute the new value in the UPDATE.",
}

// Overwrite implements ByStatement.
func (t *readCommitted) Overwrite(row keys.Key, o *Overwrite) error {
	switch unseen, err := t.changedUnseen(row, o, o.Blind); {
	case err != nil:
		return err
	case unseen != "":
		r := &t.rows[t.touch(row)]
		r.noteRead(ForNoKeyUpdate, nil) // Its retry then has the row reserved.
		return t.abort(errLostUpdate)
	}
	// What the client is not given matters only in place of an earlier look.
	seen, table := o.Returned, t.looks.earlier.tables[row.Table()]
	excuses := t.looks.earlier.rows[string(row)] != nil || table != nil && table.unlisted.fields != ""
	if excuses {
		seen = seen.Union(o.Seen)
	}
	if seen != "" {
		t.looks.note(row, o.Layout, look{kind: returned, fields: seen, at: t.at}, excuses)
	}
	return nil
}

// changedUnseen returns those of some columns that another has changed since the transaction last saw them.
func (t *readCommitted) changedUnseen(row keys.Key, o *Overwrite, among keys.FieldSet) (unseen keys.FieldSet, err error) {
	written, neverReturned := t.g.written.Last(row.Table()), among
	var doubts []look
	for _, l := range t.looks.of(row, o.Rereads) {
		if l.fields = l.fields.Within(among); l.kind != passing {
			neverReturned = neverReturned.Without(l.fields)
		}
		if l.kind == outdated {
			unseen = unseen.Union(l.fields)
		} else if l.fields != "" && l.at < written {
			doubts = append(doubts, l)
		}
	}
	if len(doubts) == 0 && (neverReturned == "" || len(t.kinLookedAt(o)) == 0) {
		return unseen, nil
	}
	now := []recent.Row{{Key: bytes.Clone(row)}}
	if err := t.fill(now); err != nil {
		return "", err
	}
	if table := t.looks.earlier.tables[row.Table()]; table != nil {
		doubts = append(doubts, look{fields: table.unlisted.fields.Within(neverReturned), at: table.unlisted.at})
	}
	for _, l := range doubts {
		switch {
		case now[0].Version <= l.at || now[0].Value == nil: // The row may be one that it has inserted itself.
		case l.value == nil:
			unseen = unseen.Union(l.fields)
		default:
			unseen = unseen.Union(o.Layout.ChangedFields(l.fields, l.value, now[0].Value))
		}
	}
	elsewhere, err := t.seenElsewhere(&now[0], o, neverReturned)
	return unseen.Union(elsewhere), err
}
