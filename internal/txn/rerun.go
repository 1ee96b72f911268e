package txn

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/recent"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/store"
)

// StepWork is the work that a step stands for.
const StepWork = 128 * time.Nanosecond

// What does not fit in these is tried again at its gateway, and takes turns like an interactive transaction.
const (
	maxRerunSteps = int(adjudicator.MaxWork / StepWork)
	maxRerunBytes = 960 << 10
	maxScanned    = 4096
	// maxRerunKeys is enough for a statement that changes 200 rows, and moves four entries of indexes for each.
	maxRerunKeys = 2048
)

// programFormat is the one in which programs last changed their layout or meaning. One of another goes back to its gateway.
const programFormat = wire.Format9

// The steps that a rerun is charged beside those that SQL counts: for a row that it gets, for a page and
// each row in it, and for its program's bytes.
const stepsPerGet, stepsPerPage, stepsPerScanned, bytesPerStep = 2, 16, 1, 64

var (
	errNotHere   = errors.New("the transaction cannot be run beside an adjudicator")
	errOutOfWork = errors.New("the rerun has used its allowance")
)

// Unprepared is the error with which a Rerun asks for slow work, such as compiling, to be done on another
// goroutine before it is called again.
type Unprepared struct{ Prepare func() }

func (*Unprepared) Error() string { return "the program is not ready to be run" }

// accepted is the backing of an attempt beside an adjudicator.
type accepted struct {
	source  adjudicator.Source
	attempt *attempt
	// allowed is in steps, and ownSteps are those that the attempt does not count itself.
	allowed, ownSteps int
	isCall            bool
	// owners are those of the transaction's name.
	owners Owners
}

// NewRunner returns the function with which an adjudicator runs requests again. It goes by work alone,
// so a node gives it to Watched.
func NewRunner(rerun Rerun) adjudicator.Runner {
	var (
		a       attempt
		backing accepted
		result  adjudicator.Result
		buf     []byte
	)
	run := func(program []byte) ([]byte, error) {
		var name string
		c := wire.Decoder(program[min(clientBytes, len(program)):])
		var format wire.Format
		if wire.Int(&c, &format); format != programFormat || isRead(program) {
			return nil, errNotHere
		}
		var mayStore int64
		limited := len(program) > 0 && program[0]&storesLittle != 0
		if limited {
			wire.Int(&c, &mayStore)
		}
		if wire.String(&c, &name); c.Err() != nil {
			return nil, errNotHere
		}
		if err := cmp.Or(backing.spend(len(program)/bytesPerStep), a.requireNewName(name)); err != nil {
			return nil, err
		}
		_, backing.owners = SplitName(name)
		answer, commit, err := rerun(&a, c.Buffer(), poison.Reuse(buf))
		if err == nil && len(answer)+a.writeBytes > maxRerunBytes {
			err = errNotHere
		}
		if err == nil && commit && limited && a.storedBytes() > mayStore {
			err = errNotHere
		}
		if err == nil && !commit {
			a.discardWrites()
		}
		if err == nil && commit && name != "" {
			err = a.addFate(nil, name, nameCommitted)
		}
		return answer, err
	}
	return func(source adjudicator.Source, program []byte, allowed adjudicator.Allowance) adjudicator.Result {
		backing = accepted{source: source, attempt: &a, allowed: int(allowed.Work / StepWork)}
		a.reset(&backing)
		answer, err := run(program)
		for i := 0; err == nil && i < len(a.relies); i++ {
			source.Rely(a.relies[i])
		}
		if backing.conclude(&result, answer, err); err == nil {
			buf = answer
		}
		result.Client = clientOf(program)
		return result
	}
}

// conclude fills in the result of the attempt, and uses the memory of the last one again.
func (b *accepted) conclude(result *adjudicator.Result, answer []byte, err error) {
	a := b.attempt
	*result = adjudicator.Result{Work: time.Duration(min(a.steps+b.ownSteps, b.allowed)) * StepWork, Writes: result.Writes[:0], Locked: result.Locked[:0]}
	if err != nil {
		result.Ending, result.Prepare = endingOf(err)
		return
	}
	result.Writes, result.Answer = a.AppendWrites(result.Writes), answer
	for i := 0; a.locksRows && i < len(a.rows); i++ {
		if r := &a.rows[i]; r.lockMustBeNamed() {
			result.Locked = append(result.Locked, r.lock.on(r.Key))
		}
	}
}

func endingOf(err error) (_ adjudicator.Ending, prepare func()) {
	if unprepared, ok := errors.AsType[*Unprepared](err); ok {
		return adjudicator.Unprepared, unprepared.Prepare
	}
	if errors.Is(err, errOutOfWork) {
		return adjudicator.OutOfWork, nil
	}
	return adjudicator.NeedsGateway, nil
}

// appendProgram appends what a Runner needs: the client, the format, any limit on what it stores, the transaction's name, and then SQL's own program.
func (s *session) appendProgram(buf, program []byte) []byte {
	header := s.client()
	mayStore, limited := s.rerunLimit()
	if limited {
		header |= storesLittle
	}
	c := wire.Encoder(binary.LittleEndian.AppendUint16(buf, header))
	if wire.Int(&c, new(programFormat)); limited {
		wire.Int(&c, &mayStore)
	}
	wire.String(&c, &s.opts.Name)
	if buf = c.Buffer(); s.opts.Preamble != nil {
		buf = append(buf, *s.opts.Preamble...)
	}
	return append(buf, program...)
}

// wrapped returns a program as a Runner needs it. That lasts until the next call.
func (s *session) wrapped(program []byte) []byte {
	s.programBuffer = s.appendProgram(s.programBuffer[:0], program)
	return s.programBuffer
}

// client says with whom the session shares an adjudicator's time for reruns, and its watchdog's suspicion.
// An application mostly has one role. So that one bad statement does not delay all its others, the sessions
// whose requests have lately been sent back count as a client of their own.
func (s *session) client() uint16 {
	const lately = 10 * time.Second
	client := clientOfRole(s.opts.Role)
	if s.sentBack != 0 && s.began < s.sentBack+lately {
		client |= sentBackLately
	}
	return client
}

// A client takes clientBytes, of which sentBackLately is one bit. The bits onlyReads and storesLittle are no part of it.
const clientBytes, sentBackLately, onlyReads, storesLittle = 2, 1, 2, 4

func clientOfRole(role string) uint16 {
	return uint16(xxhash.Sum64String(role)) &^ (sentBackLately | onlyReads | storesLittle)
}

// isRead reports whether a program was sent as a read. Only its routine may run it, since a rerun's answer goes into the log.
func isRead(program []byte) bool { return len(program) > 0 && program[0]&onlyReads != 0 }

func clientOf(program []byte) uint16 {
	if len(program) < clientBytes {
		return 0
	}
	return binary.LittleEndian.Uint16(program) &^ (onlyReads | storesLittle)
}

// classOf returns the Class of a request with the program.
func (s *session) classOf(program []byte) uint16 {
	if program == nil {
		return 0
	}
	return clientOf(program) ^ uint16(s.opts.Fingerprint)
}

// rerunnable reports whether the attempt was small enough to be run again beside an adjudicator.
func (a *attempt) rerunnable(program, answer []byte) bool {
	if program == nil || a.log != nil || a.needsGateway || a.steps > maxRerunSteps*3/4 || a.brought > maxScanned || len(a.rows) > maxRerunKeys || len(a.spans) > maxBrought {
		return false
	}
	return len(program)+len(answer)+a.requestBytes()+a.valueBytes <= maxRerunBytes*3/4
}

// Missed implements Scout.
func (a *attempt) Missed() bool {
	b, beside := a.backing.(*accepted)
	return beside && b.source.Missed()
}

func (b *accepted) fill(rows []recent.Row) error {
	for i := range rows {
		rows[i].Value = b.source.Get(rows[i].Key)
	}
	return b.spend(stepsPerGet * len(rows))
}

func (b *accepted) fillWithin(rows []recent.Row, _ int) error { return b.fill(rows) }

// Prefetches implements Tx. A row that a rerun does not need must not be counted as missing.
func (b *accepted) Prefetches() bool { return false }

func (b *accepted) lockRow(key keys.Key, st strength, policy LockPolicy) (bool, error) {
	return policy == Wait || !b.source.Taken(st.on(key)), nil
}

func (b *accepted) unlockSince(Savepoint) {}

// NeedLocks implements Tx. A rerun has no time to spend.
func (b *accepted) NeedLocks() error { return nil }

func (b *accepted) locksNewRow(int) bool { return false }

func (b *accepted) expectSkips() int { return 0 }

func (b *accepted) borrows() bool { return false }

func (b *accepted) loadsInBulk() bool { return false }

func (b *accepted) extendPrefetch(wanted []keys.Key) []keys.Key { return wanted }

func (b *accepted) peek(rows []recent.Row) error {
	for i := range rows {
		rows[i].Value = b.source.Peek(rows[i].Key)
	}
	return nil
}

func (b *accepted) scan(q *store.Scan, filter []byte) (store.Page, error) {
	page := b.source.Scan(q, filter)
	return page, b.spend(pageSteps(page, filter))
}

// pageSteps includes trying each row against the filter, whose length tells how much that takes.
func pageSteps(page store.Page, filter []byte) int {
	return stepsPerPage + len(page.Rows)*(stepsPerScanned+len(filter)/bytesPerStep)
}

func (b *accepted) proceed(steps int) error {
	if steps+b.ownSteps > b.allowed {
		return errOutOfWork
	}
	return nil
}

// A rerun's memory is bounded by its steps.
func (b *accepted) reserve(int) error { return nil }
func (b *accepted) release(int)       {}

func (b *accepted) spend(steps int) error {
	b.ownSteps += steps
	return b.proceed(b.attempt.steps)
}

func (b *accepted) Changes(clock.Timestamp, int) ([]Commit, error) { return nil, errNotHere }
func (b *accepted) Version(keys.Key) (clock.Timestamp, error)      { return 0, errNotHere }
func (b *accepted) Outcomes(...string) (Committed, error)          { return nil, errNotHere }
