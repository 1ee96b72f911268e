package adjudicator

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// A call is a one-message transaction that has had no attempt at its gateway. It names a template, which is the part
// of its program that never changes, and brings the rest as arguments. Its fate comes back as a Request's does: a
// commit through the log, with its answer, and anything else as a Verdict, after which its gateway makes the attempt.

const (
	// MaxTemplateBytes and MaxArgumentBytes bound a call. A larger transaction must be a Request.
	MaxTemplateBytes, MaxArgumentBytes = 32 << 10, 32 << 10
	// One stream has at most maxTemplates at a time, of streamTemplateBytes in all.
	maxTemplates, streamTemplateBytes = 4096, 4 << 20
)

// Template is what the calls of one statement, role and settings have in common. It never changes.
// A gateway's sessions should share one, since each is sent to the adjudicator apart.
type Template struct{ Bytes []byte }

// Call asks a lone adjudicator to run a transaction.
type Call struct {
	// ID, Ticket and Timeout are as in a Request, and requests and calls share their numbers.
	ID, Ticket uint64
	Timeout    time.Duration
	// Sent is the gateway's frontier when it first submitted the call. Its commit lies above that.
	Sent clock.Timestamp
	// Carried says that it was submitted in the last epoch too, and may have committed there [R6].
	Carried   bool
	Template  *Template
	Arguments []byte
}

// encode writes all but the Template, for which its number stands.
func (m *Call) encode(c *wire.Codec, template int) {
	milliseconds := (m.Timeout + time.Millisecond - 1) / time.Millisecond
	wire.Int(c, &m.ID)
	wire.Int(c, &m.Ticket)
	wire.Int(c, &milliseconds)
	wire.Fixed(c, &m.Sent)
	wire.Bool(c, &m.Carried)
	wire.Int(c, &template)
	wire.Bytes(c, &m.Arguments)
}

// decodeAt reads that at a place in data, and returns the next place, or wire.Bad.
func (m *Call) decodeAt(data []byte, at int, template *int) int {
	var milliseconds, sent, flags, number uint64
	m.ID, at = wire.IntAt(data, at)
	m.Ticket, at = wire.IntAt(data, at)
	milliseconds, at = wire.IntAt(data, at)
	sent, at = wire.FixedAt(data, at)
	flags, at = wire.IntAt(data, at)
	number, at = wire.IntAt(data, at)
	m.Arguments, at = wire.BytesAt(data, at)
	m.Timeout, m.Sent, m.Carried, *template = time.Duration(milliseconds)*time.Millisecond, clock.Timestamp(sent), flags&1 != 0, int(number)
	return at
}

// CallEncoder writes the calls of one stream, or of one Ahead, each template before its first use. The zero value is ready.
type CallEncoder struct {
	numbers map[*Template]int
	bytes   int
}

// Append writes a call to a stream's Out, or to what will be the Calls of an Ahead.
func (e *CallEncoder) Append(out *wire.Codec, m *Call) {
	number, sent := e.numbers[m.Template]
	if !sent {
		if e.numbers == nil || len(e.numbers) == maxTemplates || e.bytes+len(m.Template.Bytes) > streamTemplateBytes {
			e.numbers, e.bytes = map[*Template]int{}, 0 // Number 0 makes the receiver forget all others.
		}
		number = len(e.numbers)
		e.numbers[m.Template], e.bytes = number, e.bytes+len(m.Template.Bytes)
		wire.Int(out, new(templateRecord))
		wire.Int(out, &number)
		wire.Bytes(out, &m.Template.Bytes)
	}
	wire.Int(out, new(callRecord))
	m.encode(out, number)
}

// spread is odd, so its multiples take all values below a power of two, and those of successive numbers lie far apart.
const spread = 79

// Routine runs the calls of one template. Each of an adjudicator's threads opens one when it first meets the template, which must be quick,
// and calls it from one goroutine at a time. No watchdog stops a routine, so it must bound its own work.
type Routine interface {
	// Keys lists those that follow from the arguments alone. It need not know any.
	Keys(arguments []byte, l *keys.List)
	// Run is a Runner that is allowed so much work. It gives the call up with any Ending but Finished and Unprepared, or with nil if it has done no work.
	//
	// All that source gives is the newest, the schema too, so nothing need be given to Rely. While schema stays the same, no key of
	// keys.SchemaTable has been written: the checks of the catalog's version, of privileges and of barriers still hold [R9].
	// It is never 0. A check during which source has Missed is void.
	Run(source Source, schema uint64, arguments []byte, allowed time.Duration) *Result
	// Program appends what a Runner needs to run the same call.
	Program(dst, arguments []byte) []byte
}
