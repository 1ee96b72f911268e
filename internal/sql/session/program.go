package session

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/sched"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// maxProgram is the largest program that is offered to an adjudicator.
const maxProgram = 128 << 10

// program is the statements of a transaction that have yet to run, with all that they depend on.
type program struct {
	ops []op
	// commit is false for a transaction that ends in ROLLBACK.
	commit bool
	// alters is set on a decoded program that has a schema change.
	alters bool
	// hasLaterOps is set on a decoded program of which some op was received after now. Only its gateway knows when.
	hasLaterOps bool
	// endsOtherwise says that the identity or READ ONLY has changed since the last op. Only its gateway knows to what.
	endsOtherwise bool
	// mayBuildOnline says that its one statement is to be made in steps, if its table is large. It
	// stays with the gateway, since a rerun that finds many rows is sent back anyway.
	mayBuildOnline bool
	now            int64
	// seed makes every attempt draw the same random numbers, and so touch the same keys. It travels
	// only for statements that have been seen to need it.
	seed    [seedBytes]byte
	hasSeed bool
	// replays says that the ops are a transcript's, and must give what they have shown.
	replays bool
	// scouts says that it is run only to learn which rows it locks, before its transaction has begun.
	scouts bool
	// unlifted says that a statement has taken the place of its template since the program was last encoded.
	unlifted bool
	// copies is set on an encoded or decoded program of which some op has the input of a COPY.
	copies bool
	// templateBytes is how much of it was its template, when it was last encoded.
	templateBytes int
	// settled is the transcript's.
	settled digest128
	// draws is used only beside an adjudicator. A session keeps its own, which outlast a program.
	draws draws
	// hasDrawn says that its gateway's attempt has, so that a rerun must tell what it has drawn, even if that is nothing.
	hasDrawn bool
	sender   sender
	// settings are those that its gateway's attempts have read.
	settings []readSetting
}

type opKind byte

const (
	// opDescribe compiles a statement, and answers with its shape.
	opDescribe opKind = iota
	opExecute
	opSavepoint
	opRollbackTo
	// opFreeze starts a query that is to be run in parts, and opFetch runs one of them. These stay with the gateway.
	opFreeze
	opFetch
	// opDiscardSequences stays there too, since only the gateway has what it forgets.
	opDiscardSequences
)

// An encoded op begins with its kind and these flags.
const (
	opKindMask     = 3
	flagReadOnly   = 1 << 2
	flagGuarded    = 1 << 3
	flagExpect     = 1 << 4
	flagDescribed  = 1 << 5
	flagRepeats    = 1 << 6
	flagArgsByStmt = 1 << 7
)

// An encoded program begins with these.
const (
	programCommits       = 1 << 0
	programHasSeed       = 1 << 1
	programAlters        = 1 << 2
	programReplays       = 1 << 3
	programLimits        = 1 << 4
	programHasLaterOps   = 1 << 5
	programEndsOtherwise = 1 << 6
	// These are no sets of flags, but begin the parts of a preamble.
	programDraws    = sequence.ProgramMark - 1
	programSender   = sequence.ProgramMark - 2
	programHasDrawn = sequence.ProgramMark - 4
	programSetting  = sequence.ProgramMark - 5
)

// The count of a program's ops has these in its lowest bits.
const countCopies, countHasLabels, countShift = 1 << 0, 1 << 1, 2

// op is one step of a program.
type op struct {
	// call is what its time is charged to.
	call monitor.CallNumber
	kind opKind
	// readOnly says that the transaction is READ ONLY, and guarded that it has a savepoint.
	readOnly, guarded bool
	// expect is the hash of the shape that the gateway guesses, for opDescribe, or that the client
	// has been told, for opExecute. 0 is none.
	expect uint32
	// index is the depth of a savepoint. For opExecute, if it is not 0, it is one more than the index
	// of the opDescribe that stands in for expect.
	index int
	// seen is of the shape that the present attempt found.
	seen hashes
	// resumes says that it is run again only because a lock had to be waited for, so that its statement_timeout goes on.
	resumes bool

	statement *statement
	args      arguments
	// nextName is tidewater.next_name as the statement came. Only its gateway knows it.
	nextName string
	// argsBy is a query whose row is the parameters, for the SQL command EXECUTE.
	argsBy   *statement
	identity *identity
	// meanings are those of the statement's labels, and encodedMeanings what they were when the program was last encoded.
	meanings, encodedMeanings meanings

	// copyData is the input of a COPY FROM, which goes on in copyFile unless that is nil.
	copyData []byte
	copyFile *copyFile
	// shown is set on the statements of a transaction that has a transcript.
	shown *shown
	// limit, if not 0, is the number of rows after which a SELECT stops.
	limit int

	// planned, if set, is where a routine keeps the op's latest plan.
	planned **engine.Plan

	// The rest stays with the gateway.
	settings *settings
	inBlock  bool
	// endsQuery is that of engine.Executor.Settle.
	endsQuery bool
	// withholdsRows says that its client may never get the rows of its query.
	withholdsRows bool
	// sentAtOnce, if not 0, is the row limit of a portal that is run to its end. It keeps the other rows.
	sentAtOnce int
	// precedesSettings says that the session has used its settings after it: see noteSettingsUsed.
	precedesSettings bool
	// received is when the op's message came.
	received int64
	// parts is set if other ops may go on with the same query, and part counts this one among them, from 1.
	parts *parts
	part  int
	// command is the tag of an op that SQL has asked of a cursor.
	command string
	// openQueries are those of the cursors and portals that were open, if the statement may change the schema.
	openQueries []*statement
	// prepared is set if the statement came by Parse or PREPARE. noting is a portal that wants to know the enums. See labels.go.
	prepared *prepared
	noting   *portal
	// holdsWhole says that the rows are for a cursor that is filled at once: see held.go.
	holdsWhole bool
	// lifted is the op's portal, if statement is a template.
	lifted *portal
	// binds is set on an opDescribe that also reads the parameters of that portal.
	binds *portal
	// announced is set on a COPY FROM. Its opDescribe fills that in, and also checks the statement's privileges.
	announced *announcedCopy
	// preparedIn is the zone of the statement's literals, if that is not the identity's.
	preparedIn *time.Location
}

func (o *op) join(p *parts) {
	p.ops++
	o.parts, o.part = p, p.ops
}

// answers reports whether the op makes records, for which a reply waits.
func (o *op) answers() bool { return o.statement != nil && (o.kind != opFreeze || o.command != "") }

// travels reports whether the op may be given to an adjudicator.
func (o *op) travels() bool {
	if o.kind >= opFreeze || o.binds != nil || o.preparedIn != nil || o.noting != nil {
		return false
	}
	return o.statement == nil || o.statement.travels()
}

// arguments are what a client binds to a statement: the formats of the results, a byte each, and the
// parameters as they came. Each parameter follows a varint, which is 0 for NULL, and otherwise one
// more than its length, doubled, plus its format. Only a plan can tell their types.
type arguments []byte

// Formats are the formats of a result's columns: none for text, one for all, or one each.
type Formats []byte

// Binary reports whether a column is sent in the binary format.
func (f Formats) Binary(column int) bool {
	return len(f) == 1 && f[0] != 0 || column < len(f) && f[column] != 0
}

func appendArguments(dst []byte, params []Param, results Formats) arguments {
	dst = appendString(dst, []byte(results))
	for _, param := range params {
		header := uint64(0)
		if param.Data != nil {
			header = uint64(len(param.Data)+1)<<1 | uint64(byteOf(param.Binary))
		}
		dst = append(binary.AppendUvarint(dst, header), param.Data...)
	}
	return dst
}

func (a arguments) split() (Formats, reader) {
	if len(a) == 0 {
		return nil, reader{}
	}
	r := reader{data: a}
	formats := r.bytes()
	return formats, r
}

func (a arguments) withFormats(formats Formats) arguments {
	_, params := a.split()
	return append(appendString(nil, []byte(formats)), params.data...)
}

// endAs notes the identity and the mode with which the transaction ends.
func (p *program) endAs(id *identity, readOnly bool) {
	last := len(p.ops) - 1
	p.endsOtherwise = last >= 0 && (p.ops[last].identity != id || p.ops[last].readOnly != readOnly)
}

func (p *program) drawSeed(env sched.Env) {
	drawSeed(&p.seed, env)
	p.hasSeed = true
}

func drawSeed(seed *[seedBytes]byte, env sched.Env) {
	binary.LittleEndian.PutUint64(seed[:], env.Random())
	binary.LittleEndian.PutUint64(seed[8:], env.Random())
}

// An encoded program is its template and then its arguments. The template is the same whenever a role sends the same
// statements: the flags, the identity and the ops. The arguments are the time, any seed, and what each op was bound to.

// encode appends the program to dst. It returns nil if no other node can run it.
func (p *program) encode(dst []byte) []byte {
	p.templateBytes = 0
	start := len(dst)
	if dst = p.encodeTemplate(dst); dst == nil {
		return nil
	}
	templateBytes := len(dst) - start
	if dst = appendTime(dst, p.now); dst[start]&programHasSeed != 0 {
		dst = append(dst, p.seed[:]...)
	}
	if p.replays {
		dst = append(dst, p.settled[:]...)
	}
	for i := range p.ops {
		o := &p.ops[i]
		if len(dst)+len(o.args)+len(o.copyData) > maxProgram {
			return nil
		}
		if o.kind == opExecute {
			if dst = appendString(dst, []byte(o.args)); p.copies {
				dst = appendString(dst, o.copyData)
			}
		}
		if p.replays && o.statement != nil {
			dst = o.shown.encode(dst, p.now)
		}
	}
	p.templateBytes = templateBytes
	return dst
}

// A program's arguments begin with the time, and then any seed.
const timeBytes, seedBytes = 8, 16

func appendTime(dst []byte, now int64) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(now))
}

func (p *program) encodeTemplate(dst []byte) []byte {
	if len(p.ops) == 0 {
		return nil
	}
	id, flags := p.ops[0].identity, p.flags()
	p.unlifted, p.copies = false, slices.ContainsFunc(p.ops, func(o op) bool { return len(o.copyData) > 0 })
	hasLabels := slices.ContainsFunc(p.ops, func(o op) bool { return o.meanings != nil })
	count := uint64(len(p.ops))<<countShift | uint64(byteOf(p.copies)*countCopies|byteOf(hasLabels)*countHasLabels)
	dst = binary.AppendUvarint(appendString(append(dst, flags), id.encoded), count)
	var previous *statement
	for i := range p.ops {
		o := &p.ops[i]
		if o.identity != id || id.tidies || len(dst) > maxProgram || !o.travels() {
			return nil
		}
		dst, previous = o.encode(dst, previous), o.statement
		if flags&programLimits != 0 {
			dst = binary.AppendUvarint(dst, uint64(o.limit))
		}
		if o.encodedMeanings = o.meanings; hasLabels {
			dst = appendString(dst, []byte(o.meanings))
		}
	}
	return dst
}

func (p *program) flags() byte {
	flags := byteOf(p.commit)*programCommits | byteOf(p.replays)*programReplays | byteOf(p.endsOtherwise)*programEndsOtherwise
	for i := range p.ops {
		o := &p.ops[i]
		flags |= byteOf(o.limit > 0)*programLimits | byteOf(o.kind == opExecute && o.received > p.now)*programHasLaterOps
		if st := o.statement; st != nil {
			flags |= byteOf(st.random.Load())*programHasSeed | byteOf(st.alters())*programAlters
		}
	}
	return flags
}

// isReplay reports whether an encoded program is a transcript's.
func isReplay(encoded []byte) bool { return len(encoded) > 0 && encoded[0]&programReplays != 0 }

// fingerprint returns that of the first statement that touches data or the schema, or 0.
func (p *program) fingerprint() uint64 {
	for i := range p.ops {
		if o := &p.ops[i]; o.kind == opExecute && o.statement.query != nil {
			return o.statement.fingerprint
		}
	}
	return 0
}

// digest returns a hash of the program, as it was last encoded, without its flags and its time. It is 0 if there is none.
func (p *program) digest(encoded []byte) uint64 {
	if encoded == nil {
		return 0
	}
	return digestOfTemplate(encoded[:p.templateBytes]) ^ digestOfArguments(encoded[p.templateBytes:])
}

func digestOfTemplate(template []byte) uint64   { return xxhash.Sum64(template[1:]) }
func digestOfArguments(arguments []byte) uint64 { return xxhash.Sum64(arguments[timeBytes:]) }

func (o *op) encode(dst []byte, previous *statement) []byte {
	dst = append(dst, byte(o.kind)|byteOf(o.readOnly)*flagReadOnly|byteOf(o.guarded)*flagGuarded)
	flags := len(dst) - 1
	if o.statement == nil {
		return binary.AppendUvarint(dst, uint64(o.index))
	}
	if o.statement == previous {
		dst[flags] |= flagRepeats
	} else {
		dst = appendString(dst, o.statement.key)
	}
	if o.expect != 0 {
		dst[flags] |= flagExpect
		dst = binary.LittleEndian.AppendUint32(dst, o.expectElsewhere())
	}
	if o.index != 0 {
		dst[flags] |= flagDescribed
		dst = binary.AppendUvarint(dst, uint64(o.index))
	}
	if o.argsBy != nil {
		dst[flags] |= flagArgsByStmt
		dst = appendString(dst, o.argsBy.key)
	}
	return dst
}

// maxIdentities bounds a decoder's memory of users and zones.
const maxIdentities = 4096

// programDecoder decodes without allocating, once it has met a program's statements and identity.
type programDecoder struct {
	program    program
	shown      []shown
	engine     *engine.Engine
	statements *statementCache
	identities map[string]*identity
	// unknown has the keys of the program's statements that have yet to be parsed.
	unknown [][]byte
}

// decode returns a program that is valid until the next call, and while encoded does not change.
func (d *programDecoder) decode(encoded []byte) (*program, bool) {
	p := &d.program
	r := reader{data: p.decodePreamble(encoded)}
	if !d.readTemplate(&r) || !p.decodeArguments(r.data) {
		return nil, false
	}
	return p, true
}

// readTemplate fills in all of d.program but its arguments.
func (d *programDecoder) readTemplate(r *reader) bool {
	p, flags := &d.program, r.byte()
	p.commit, p.hasSeed, p.replays = flags&programCommits != 0, flags&programHasSeed != 0, flags&programReplays != 0
	p.hasLaterOps, p.endsOtherwise = flags&programHasLaterOps != 0, flags&programEndsOtherwise != 0
	p.ops, d.shown, p.alters, d.unknown = p.ops[:0], d.shown[:0], flags&programAlters != 0, nil
	id := d.identity(r.bytes())
	if id == nil {
		return false
	}
	count := r.uvarint()
	p.copies = count&countCopies != 0
	for n := count >> countShift; n > 0 && !r.short; n-- {
		p.ops = append(p.ops, op{identity: id})
		if !d.decodeOp(r, p.ops) {
			return false
		}
		o := &p.ops[len(p.ops)-1]
		if flags&programLimits != 0 {
			o.limit = int(r.uvarint())
		}
		if count&countHasLabels != 0 {
			o.meanings = r.bytes()
		}
		if p.replays && o.statement != nil {
			d.shown = append(d.shown, shown{})
			o.shown = &d.shown[len(d.shown)-1]
		}
	}
	return !r.short
}

// decodeArguments completes a program whose template has been read.
func (p *program) decodeArguments(encoded []byte) bool {
	r := reader{data: encoded}
	p.now = int64(r.uint32()) | int64(r.uint32())<<32
	if p.hasSeed {
		copy(p.seed[:], r.take(uint64(len(p.seed))))
	}
	if p.replays {
		copy(p.settled[:], r.take(uint64(len(p.settled))))
	}
	for i := range p.ops {
		o := &p.ops[i]
		if o.kind == opExecute {
			if o.args = r.bytes(); p.copies {
				o.copyData = r.bytes()
			}
		}
		if o.shown != nil {
			o.shown.decode(&r, p.now)
		}
	}
	return !r.short && len(r.data) == 0
}

// decodeOp fills in the last of ops.
func (d *programDecoder) decodeOp(r *reader, ops []op) bool {
	o, flags := &ops[len(ops)-1], r.byte()
	o.kind, o.readOnly, o.guarded = opKind(flags&opKindMask), flags&flagReadOnly != 0, flags&flagGuarded != 0
	if o.kind == opSavepoint || o.kind == opRollbackTo {
		o.index = int(r.uvarint())
		return true
	}
	if flags&flagRepeats == 0 {
		o.statement = d.statement(r.bytes())
	} else if len(ops) > 1 {
		o.statement = ops[len(ops)-2].statement
	}
	if flags&flagExpect != 0 {
		o.expect = r.uint32()
	}
	if flags&flagDescribed != 0 {
		o.index = int(r.uvarint())
	}
	if flags&flagArgsByStmt != 0 {
		if o.argsBy = d.statement(r.bytes()); o.argsBy == nil {
			return false
		}
	}
	return o.statement != nil
}

func (d *programDecoder) statement(key []byte) *statement {
	list, known := d.statements.lookup(key)
	if !known {
		d.unknown = append(d.unknown, bytes.Clone(key))
		return unparsed
	}
	if len(list) != 1 || list[0].query == nil {
		return nil
	}
	return list[0]
}

// unparsed stands in for an unknown statement, so that all of a program's are found in one pass.
var unparsed = &statement{Statement: new(parse.Statement)}

// unprepared asks for the unknown statements to be parsed, and planned for the schema that they will
// most likely meet.
func (d *programDecoder) unprepared() error {
	keys, statements, sql, id := d.unknown, d.statements, d.engine, d.program.ops[0].identity
	return &txn.Unprepared{Prepare: func() {
		_ = fail.Try(func() { // An error will be met again.
			for _, key := range keys {
				if st := fail.Must(single(statements.get(parse.Parser{}, key, nil))); st.query != nil {
					_, _ = id.sees(sql.Latest()).Plan(st.query)
				}
			}
		})
	}}
}

func (d *programDecoder) identity(encoded []byte) *identity {
	if id, ok := d.identities[string(encoded)]; ok {
		return id
	}
	id, err := decodeIdentity(encoded)
	if err != nil {
		return nil
	}
	if d.identities == nil || len(d.identities) >= maxIdentities {
		d.identities = map[string]*identity{}
	}
	d.identities[string(encoded)] = id
	return id
}
