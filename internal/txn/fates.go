package txn

import (
	"iter"
	"slices"
	"strings"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// All who have used one text as a name share its row, so a name that is new costs one read and one insertion, whoever gives it.
// Only a text that has a row needs judging, and that is left to a NameRule at the gateway. See journal/owners-of-names.md.

// Owners says whose a fate is, in an encoding that is the NameRule's.
type Owners string

// Everybody owns the names of format 9, and those that a superuser has forbidden.
const Everybody Owners = ""

// ownersMark parts a name's text from its owners. No text of SQL has it.
const ownersMark = "\x00"

// OwnedName returns a name as it stands for some owners. Wherever this package takes a name, a plain text is Everybody's.
func OwnedName(text string, of Owners) string {
	if of == Everybody {
		return text
	}
	return text + ownersMark + string(of)
}

// SplitName is the inverse of OwnedName.
func SplitName(name string) (text string, of Owners) {
	text, rest, _ := strings.Cut(name, ownersMark)
	return text, Owners(rest)
}

// NameText returns a name without its owners.
func NameText(name string) string {
	text, _ := SplitName(name)
	return text
}

// NameRule says what the fates of a text mean to a transaction. It reads what it needs through the Tx, so that the commit checks it.
type NameRule interface {
	// Check comes before a named transaction runs. It fails if the name is taken, whatever the transaction will write.
	Check(tx Tx, name string, fates Fates) error
	// Give comes before it commits, and returns the owners of its fate, or fails if the name is taken.
	Give(tx Tx, name string, fates Fates, wrote iter.Seq[keys.Table]) (Owners, error)
	// MayDelegate reports whether any adjudicator of the cluster may decide a name whose text has no fate yet. One of this
	// release judges no fates, but an earlier one does, by a rule of its own.
	MayDelegate(tx Tx) (bool, error)
	// Ask judges a question, and fails if the answer cannot be known.
	Ask(tx Tx, name string, fates Fates) (Answer, error)
}

// Answer is that to a question after a name.
type Answer struct {
	// Committed is 0 if the answer is no.
	Committed clock.Timestamp
	// Open says that a no is not final until the name has been forbidden for Owners.
	Open   bool
	Owners Owners
}

// Named is a Tx beside an adjudicator. Its gateway may have worked the owners of its name out from an older catalog.
type Named interface{ NameOwners() Owners }

// OwnersChecker is a routine that can tell whether some owners are right by the catalog of the call that it has just run.
type OwnersChecker interface{ OwnersHold(of []byte) bool }

// Names returns the transaction's NameRule.
func (o *Options) Names() NameRule {
	if o.NameRule == nil {
		return sameOwners{}
	}
	return o.NameRule
}

// sameOwners is the NameRule of a caller that has no catalog.
type sameOwners struct{}

func (sameOwners) Check(_ Tx, name string, fates Fates) error {
	switch {
	case fates.Committed(name) != 0:
		return ErrNameCommitted(name)
	case fates.Taken(name):
		return ErrNameForbidden(name)
	}
	return nil
}

func (rule sameOwners) Give(tx Tx, name string, fates Fates, _ iter.Seq[keys.Table]) (Owners, error) {
	_, of := SplitName(name)
	return of, rule.Check(tx, name, fates)
}

func (sameOwners) MayDelegate(Tx) (bool, error) { return true, nil }

func (sameOwners) Ask(_ Tx, name string, fates Fates) (Answer, error) {
	_, of := SplitName(name)
	return fates.AnswerFor(of), nil
}

// Fate is what has become of a name for some owners. It never changes.
type Fate struct {
	Owners Owners
	// Committed is 0 if the name is forbidden.
	Committed clock.Timestamp
}

func (f Fate) meets(of Owners) bool {
	return f.Owners == of || f.Owners == Everybody || of == Everybody
}

// Fates is the row of a name's text, the oldest first.
type Fates []Fate

// The first byte of a row tells its newest fate, whose timestamp is the row's version. If that is the only one, and
// Everybody's, there is no more. Otherwise its owners follow, and then the earlier fates.
const (
	nameRefused   = 0
	nameCommitted = 1
)

func codeFates(c *wire.Codec, newest *Owners, earlier *Fates) {
	wire.String(c, newest)
	wire.Each(c, (*[]Fate)(earlier), func(c *wire.Codec, f *Fate) {
		wire.String(c, &f.Owners)
		wire.Int(c, &f.Committed)
	})
}

// someVersion is for a reader that asks only whether a name has committed, and not when.
const someVersion clock.Timestamp = 1

// DecodeFates reads a row of keys.NameTable, which may be absent.
func DecodeFates(row []byte, version clock.Timestamp) (all Fates, err error) {
	if len(row) == 0 {
		return nil, nil
	}
	var newest Fate
	if row[0] == nameCommitted {
		newest.Committed = version
	}
	if len(row) > 1 {
		c := wire.Decoder(row[1:])
		codeFates(&c, &newest.Owners, &all)
		err = c.End()
	}
	return append(all, newest), err
}

// appendRow appends the row that has one more fate.
func (all Fates) appendRow(dst []byte, newest byte, of Owners) []byte {
	if len(all) == 0 && of == Everybody {
		return append(dst, newest)
	}
	c := wire.Encoder(append(dst, newest))
	codeFates(&c, &of, &all)
	return c.Buffer()
}

// size returns about how many bytes the fates take.
func (all Fates) size() (bytes int) {
	const timestampBytes = 9
	for _, f := range all {
		bytes += len(f.Owners) + timestampBytes
	}
	return bytes
}

// Committed returns when a name first committed with just its owners, or 0. Everybody stands for any.
func (all Fates) Committed(name string) clock.Timestamp {
	_, of := SplitName(name)
	return all.AnswerFor(of).Committed
}

// Taken reports whether it has a fate with those.
func (all Fates) Taken(name string) bool {
	_, of := SplitName(name)
	return slices.ContainsFunc(all, func(f Fate) bool { return f.meets(of) })
}

// AnswerFor answers a question that is for just some owners. Everybody stands for any.
func (all Fates) AnswerFor(of Owners) Answer {
	open := true
	for _, f := range all {
		if f.Committed != 0 && f.meets(of) {
			return Answer{Committed: f.Committed}
		}
		open = open && f.Owners != of && f.Owners != Everybody
	}
	return Answer{Open: open, Owners: of}
}

// SaysAllOf reports whether one row of a name forbids it for all roles, and another only forbids it too.
func SaysAllOf(row, other []byte) bool {
	ours, err := DecodeFates(row, someVersion)
	theirs, otherErr := DecodeFates(other, someVersion)
	return err == nil && otherErr == nil && ours.AnswerFor(Everybody) == Answer{} && theirs.AnswerFor(Everybody).Committed == 0
}
