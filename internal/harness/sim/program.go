package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// The clients' tables. A card's entries lie in its bucket, and claims stand for a unique index.
const (
	cardTable = keys.FirstUserTable + iota
	entryTable
	claimTable
	queueTable
	jobTable
	ballastTable

	entriesPerCard = 6
	full           = 7
	// ballastBytes makes an entry of the log large, so that it is shipped by its own rules.
	ballastBytes = 2<<20 + 1
)

// program is a transaction. Its answer is every row that it reads, and what it writes follows from
// that, so running it again on the model shows whether the database ran it right.
type program struct {
	// id marks every value that it writes.
	id    uint32
	cards uint8
	steps []step
	// shownAnswer is set on its way to an adjudicator, if its client has seen that answer.
	shownAnswer []byte
	// brokeOff says that a scan of some attempt failed after its first row.
	brokeOff bool
}

type step struct {
	kind stepKind
	// row is the card or the claim that it is about, and arg has a meaning for each kind.
	row, arg uint8
}

type stepKind uint8

const (
	// get reads a card, and lock reads it for update.
	get stepKind = iota
	lock
	// add adds arg-2 to a card, and declines if that leaves less than nothing.
	add
	// total sets a card to the sum of all that has been read, which invites write skew.
	total
	// post writes the entry that a card's value names, and follow the other card that it names.
	post
	follow
	// claim inserts a row, and declines if it is there. free deletes it.
	claim
	free
	// history scans a card's entries, and survey all cards or claims, as arg says.
	history
	survey
	// sift scans the cards whose number, with arg and all that has been read, is a multiple of 3.
	sift
	// regret adds to a card and rolls that back.
	regret
	// migrate changes the schema's version if arg is 0, and the definition of cards or claims if it is 1.
	migrate
	// tally adds arg to a card without looking, and declines if the card is full.
	tally
	stepKinds
	// take takes a job from the queue. Only runs that do little else have it.
	take
	// audit reads every row.
	audit
	// The rest use only some columns of rows: see columns.go. glance reads a card's number, and count those of all
	// cards, by sift's filter if row is odd. probe learns whether a claim or a card is there.
	glance
	count
	probe
	// sign writes a card and leaves its number as it is.
	sign
	// blind inserts a row that nobody else knows of, and so needs no store. Only scripts have it.
	blind
	// nothing leaves a transaction only its snapshot to wait for.
	nothing
	// ballast inserts a large row, of arg times 100 kB unless that is zero.
	ballast
	// grab credits a card that it locks with NOWAIT, but only if the claim arg is there. Only scripts have it.
	grab
	// Only crossed runs have the rest. lockAs reads a card under a lock whose strength arg chooses.
	lockAs
	// bonus credits arg cards in a row, and decline ends a transaction with no commit.
	bonus
	decline
)

func (s step) String() string {
	names := [...]string{"get", "lock", "add", "total", "post", "follow", "claim", "free", "history", "survey", "sift", "regret", "migrate", "tally", take: "take", audit: "audit",
		glance: "glance", count: "count", probe: "probe", sign: "sign", blind: "blind", nothing: "nothing", ballast: "ballast", grab: "grab",
		lockAs: "lockAs", bonus: "bonus", decline: "decline"}
	return fmt.Sprintf("%s(%d,%d)", names[s.kind], s.row, s.arg)
}

func (p *program) Fields(c *wire.Codec) {
	wire.Int(c, &p.cards)
	wire.Int(c, &p.id)
	wire.Each(c, &p.steps, func(c *wire.Codec, s *step) {
		wire.Int(c, &s.kind)
		wire.Int(c, &s.row)
		wire.Int(c, &s.arg)
	})
	wire.Bytes(c, &p.shownAnswer)
}

// rows is what a program needs of a txn.Tx.
type rows interface {
	Get(keys.Key, txn.ReadMode) ([]byte, error)
	GetColumns(keys.Key, txn.ReadMode, *txn.Use, txn.Command) ([]byte, error)
	Updated(keys.ColumnMask)
	Scan(keys.Span, txn.ScanOptions, func(keys.Key, []byte) (bool, error)) error
	Write(keys.Op, keys.Key, []byte) error
	Rely([]keys.Definition)
	Commutative(keys.Key, []byte)
	Savepoint() txn.Savepoint
	RollbackTo(txn.Savepoint)
}

// rerun is the clients' txn.Rerun.
func rerun(tx txn.Tx, encoded, buf []byte) ([]byte, bool, error) {
	var p program
	if err := wire.Decode(encoded, &p); err != nil {
		return nil, false, err
	}
	if p.shownAnswer == nil {
		return p.run(tx, buf, func() {})
	}
	if same, err := p.replay(tx, p.shownAnswer); !same {
		return nil, false, cmp.Or(err, errOtherAnswer)
	}
	return buf, true, nil
}

// applyDelta is the clients' adjudicator.ApplyDelta, which repeats a tally.
func applyDelta(dst, _, was, wrote, is []byte) ([]byte, keys.ColumnMask, bool) {
	const last = valueLen - 1
	if len(was) != valueLen || len(wrote) != valueLen || len(is) != valueLen || is[last] == full {
		return nil, keys.Whole, false
	}
	value := append(append(dst, wrote[:last]...), (is[last]+wrote[last]-was[last])%8)
	return value, changedColumns(is, value[len(dst):]), true
}

// A value is a mark that is found nowhere else, the id of its writer, and a number.
const (
	valueMark = "\xf3\x1d\xe7\xa5\x9c\xd1"
	valueLen  = len(valueMark) + 5
)

func writerOf(value []byte) uint32 { return binary.BigEndian.Uint32(value[len(valueMark):]) }

func rowKey(table keys.Table, row uint8) keys.Key { return keys.Append(nil, table, []byte{row}) }

// execution is one attempt at a program. After an error it does nothing more.
type execution struct {
	*program
	tx     rows
	answer []byte
	sum    uint8
	// last is the value that it read last, which is the one that a write replaces.
	last []byte
	// deleted and signed say whether it has deleted a row, and written one that bears its id.
	declined, deleted, signed bool
	err                       error
}

// run makes an attempt, and calls pause before each step. With an error it returns the answer so far.
func (p *program) run(tx rows, buf []byte, pause func()) (answer []byte, commit bool, err error) {
	x := execution{program: p, tx: tx, answer: buf}
	x.read(keys.SchemaVersion, txn.Guard)
	x.lookUp(cardTable)
	for i := 0; i < len(p.steps) && x.err == nil && !x.declined; i++ {
		pause()
		x.statement(p.steps[i])
	}
	if x.deleted && !x.signed && !x.declined {
		// Its commit must show whose it is. One card for all would make every two deleters conflict there.
		x.bump(rowKey(cardTable, uint8(x.id)%x.cards), txn.Plain, 1)
	}
	return x.answer, !x.declined, x.err
}

func (x *execution) do(s step) {
	card := rowKey(cardTable, s.row)
	switch s.kind {
	case get:
		x.read(card, txn.Plain)
	case lock, lockAs:
		x.read(card, s.lockMode())
	case bonus:
		x.bonus(s)
	case decline:
		x.declined = true
	case add:
		n, found := x.read(card, txn.Plain)
		if x.declined = int(n)+int(s.arg) < 2; !x.declined {
			x.write(card, found, (n+s.arg-2)%8)
		}
	case total:
		x.bump(card, txn.Plain, x.sum)
	case post:
		n := x.bump(card, txn.Plain, 1)
		x.bump(append(rowKey(entryTable, s.row), n%entriesPerCard), txn.Guard, 1)
	case follow:
		n := x.bump(card, txn.Plain, 1)
		x.bump(rowKey(cardTable, (s.row+1+5*n)%x.cards), txn.Plain, 1)
	case claim:
		x.lookUp(claimTable)
		if _, x.declined = x.read(rowKey(claimTable, s.row), txn.Guard); !x.declined {
			x.write(rowKey(claimTable, s.row), false, 1)
		}
	case free:
		if _, found := x.read(rowKey(claimTable, s.row), txn.Plain); found && x.err == nil {
			x.deleted, x.signed, x.err = true, false, x.tx.Write(keys.Delete, rowKey(claimTable, s.row), nil)
		}
	case history:
		x.scanWith(keys.Span{Table: entryTable, Start: []byte{s.row}, End: []byte{s.row + 1}, Narrow: true, Bucket: card.Bucket()}, s.arg, txn.ScanOptions{Fixed: 1})
	case survey:
		x.scan(keys.Span{Table: cardTable + 2*keys.Table(s.row%2), Start: []byte{s.row / 2}}, s.arg)
	case sift:
		filter := []byte{s.arg + x.sum}
		x.scanWith(keys.Span{Table: cardTable}, s.arg, txn.ScanOptions{Filter: filter, Match: compile(filter)})
	case regret:
		point, signed := x.tx.Savepoint(), x.signed
		x.bump(card, txn.Plain, 3)
		x.tx.RollbackTo(point)
		x.signed = signed
	case migrate:
		if s.arg == 0 {
			x.bump(keys.SchemaVersion, txn.Guard, 1)
		} else if table := cardTable + 2*keys.Table(s.row%2); s.arg == 1 {
			x.bump(rowKey(keys.CatalogTable, uint8(table)), txn.Guard, 1)
			x.bump(keys.Definition(table).Key(), txn.Guard, 1)
		}
	case tally:
		answer, sum := x.answer, x.sum
		n, found := x.read(card, txn.Plain)
		if x.answer, x.sum, x.declined = answer, sum, n == full; !x.declined {
			x.write(card, found, (n+s.arg)%8)
		}
		if found && !x.declined && x.err == nil {
			x.tx.Commutative(card, []byte{})
		}
	case glance:
		x.readColumns(card, txn.Plain, useNumber)
	case count:
		options := txn.ScanOptions{Use: useNumber}
		if s.row%2 == 1 {
			options.Filter = []byte{s.arg}
			options.Match = compile(options.Filter)
		}
		x.scanWith(keys.Span{Table: cardTable}, s.arg, options)
	case probe:
		x.readColumns(rowKey(cardTable+2*keys.Table(s.arg%2), s.row), txn.Guard, txn.Existence)
	case sign:
		x.bump(card, txn.Plain, 0)
	case blind:
		x.write(binary.BigEndian.AppendUint32(rowKey(entryTable, s.row), x.id), false, 1)
	case ballast:
		size := cmp.Or(int(s.arg)*100_000, ballastBytes)
		x.err = x.tx.Write(keys.Insert, binary.BigEndian.AppendUint32(rowKey(ballastTable, s.row), x.id), make([]byte, size))
	case take:
		x.take(s)
	case grab:
		x.grab(s)
	case audit:
		for table := cardTable; table <= jobTable; table++ {
			x.scan(keys.Span{Table: table}, 0)
		}
	}
}

// bonus reads its cards in one scan, as an UPDATE does.
func (x *execution) bonus(s step) {
	had := map[string][]byte{}
	x.err = x.tx.Scan(keys.Span{Table: cardTable, Start: []byte{s.row}, End: []byte{s.row + s.arg}}, txn.ScanOptions{}, func(key keys.Key, value []byte) (bool, error) {
		had[string(key)] = bytes.Clone(value)
		return true, nil
	})
	for i := range s.arg {
		card := rowKey(cardTable, s.row+i)
		if x.last = had[string(card)]; x.err == nil {
			x.write(card, x.last != nil, (x.see(card, x.last)+1)%8)
		}
	}
}

// lookUp reads what the catalog says of a table.
func (x *execution) lookUp(table keys.Table) {
	x.read(rowKey(keys.CatalogTable, uint8(table)), txn.Unchecked)
	x.tx.Rely([]keys.Definition{keys.Definition(table)})
}

// compile makes sense of a sift's filter.
func compile(filter []byte) txn.Match {
	if len(filter) != 1 {
		return nil
	}
	return func(_ keys.Key, value []byte) bool {
		return len(value) != valueLen || (value[valueLen-1]+filter[0])%3 == 0
	}
}

// compileCounted makes filters so costly that checks are often postponed, and cached ranges dropped.
func compileCounted(filter []byte, spent *time.Duration) txn.Match {
	match := compile(filter)
	if match == nil {
		return nil
	}
	return func(key keys.Key, value []byte) bool {
		*spent += 8 * time.Microsecond
		return match(key, value)
	}
}

func (x *execution) see(key keys.Key, value []byte) (n uint8) {
	if value != nil {
		n = value[len(value)-1]
	}
	x.answer, x.sum = append(append(x.answer, key...), value...), x.sum+n
	return n
}

func (x *execution) read(key keys.Key, mode txn.ReadMode) (n uint8, found bool) {
	var value []byte
	if x.err == nil {
		value, x.err = x.tx.Get(key, mode)
	}
	if x.err != nil {
		return 0, false
	}
	x.last = value
	return x.see(key, value), value != nil
}

func (x *execution) write(key keys.Key, exists bool, n uint8) {
	op := keys.Insert
	if exists {
		op = keys.Update
	}
	value := append(binary.BigEndian.AppendUint32([]byte(valueMark), x.id), n)
	if x.err == nil {
		x.signed, x.err = true, x.tx.Write(op, key, value)
	}
	if x.err == nil && exists {
		x.tx.Updated(changedColumns(x.last, value))
	}
}

// bump adds to a row's number, and returns the old one.
func (x *execution) bump(key keys.Key, mode txn.ReadMode, by uint8) uint8 {
	n, found := x.read(key, mode)
	x.write(key, found, (n+by)%8)
	return n
}

func (x *execution) scan(span keys.Span, arg uint8) { x.scanWith(span, arg, txn.ScanOptions{}) }

// scanWith takes its direction, its limit, its page size and its mode from the bits of arg.
func (x *execution) scanWith(span keys.Span, arg uint8, options txn.ScanOptions) {
	options.Reverse, options.Expect, options.Mode = arg&1 != 0, int(arg>>3&1), scanMode(arg)
	limit := arg >> 1 & 3
	if x.err == nil {
		x.err = x.tx.Scan(span, options, func(key keys.Key, value []byte) (bool, error) {
			x.see(key, visible(options.Use, value))
			limit--
			return limit != 0, nil
		})
	}
}
