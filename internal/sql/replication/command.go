package replication

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// Verb is the first word of a command, and its tag.
type Verb string

// The commands.
const (
	IdentifySystem   Verb = "IDENTIFY_SYSTEM"
	CreateSlot       Verb = "CREATE_REPLICATION_SLOT"
	DropSlot         Verb = "DROP_REPLICATION_SLOT"
	StartReplication Verb = "START_REPLICATION"
)

// SnapshotUse is what CreateSlot does with the snapshot at which its slot begins.
type SnapshotUse uint8

// The uses, in the order of snapshotUses.
const (
	ExportSnapshot SnapshotUse = iota
	UseSnapshot
	NoSnapshot
)

var (
	snapshotUses     = []string{"export", "use", "nothing"}
	snapshotKeywords = []string{"EXPORT_SNAPSHOT", "USE_SNAPSHOT", "NOEXPORT_SNAPSHOT"}
)

// Command is one of those that only a replication connection takes.
type Command struct {
	Verb Verb
	Slot string
	// Plugin, Temporary and Snapshot are for CreateSlot.
	Plugin    string
	Temporary bool
	Snapshot  SnapshotUse
	// Wait is for DropSlot.
	Wait bool
	// Start and Options are for StartReplication.
	Start   LSN
	Options Options
}

// Options are what a reader asks of pgoutput.
type Options struct {
	Publications []string
	Binary       bool
	// Messages asks for those of pg_logical_emit_message.
	Messages bool
}

// Option is one of those, as it was given.
type Option struct{ Name, Value string }

// maxCommand is far more than the names of all publications need.
const maxCommand = 1 << 20

var token = regexp.MustCompile(`(?:"[^"]*")+|(?:'[^']*')+|[^\s"'(),;]+|\S`)

// words are the tokens that have yet to be parsed.
type words []string

// Parse returns a command, or nil if the text is SQL.
func Parse(text []byte) (c *Command, err error) {
	defer fail.Catch(&err)
	c = &Command{Verb: Verb(strings.ToUpper(string(token.Find(text[:min(len(text), 256)]))))}
	rest, known := map[Verb]func(*words, *Command){
		IdentifySystem: func(*words, *Command) {}, CreateSlot: (*words).create, DropSlot: (*words).drop, StartReplication: (*words).start,
		"BASE_BACKUP": nil, "TIMELINE_HISTORY": nil, "READ_REPLICATION_SLOT": nil,
	}[c.Verb]
	switch {
	case !known:
		return nil, nil
	case rest == nil:
		return nil, ErrPhysical
	case len(text) > maxCommand:
		return nil, pgerr.New(pgerr.LimitExceeded, "a replication command may have %d bytes", maxCommand)
	}
	w := words(token.FindAllString(string(text), -1)[1:])
	rest(&w, c)
	if w.take(";"); len(w) > 0 {
		w.refuse()
	}
	return c, nil
}

// ErrPhysical refuses all that is not logical replication.
var ErrPhysical = pgerr.New(pgerr.NotSupported, "physical replication is not supported; use a LOGICAL slot with replication=database, or `tidewater backup`")

func (w *words) refuse() {
	if len(*w) == 0 {
		fail.With(parse.SyntaxError, "syntax error at end of input")
	}
	fail.With(parse.SyntaxError, "syntax error at or near %.70q", (*w)[0])
}

// take passes a keyword or a sign, if that comes next.
func (w *words) take(keyword string) bool {
	found := len(*w) > 0 && strings.EqualFold((*w)[0], keyword)
	if found {
		*w = (*w)[1:]
	}
	return found
}

// value passes a name, a string or a number.
func (w *words) value() string {
	if len(*w) == 0 || len((*w)[0]) == 1 && strings.Contains(`"'(),;`, (*w)[0]) {
		w.refuse()
	}
	word := (*w)[0]
	*w = (*w)[1:]
	if quote := word[:1]; quote == `"` || quote == "'" {
		return strings.ReplaceAll(word[1:len(word)-1], quote+quote, quote)
	}
	return strings.ToLower(word)
}

func (w *words) options() (list []Option) {
	for more := w.take("("); more; {
		o := Option{w.value(), "true"}
		if len(*w) == 0 || (*w)[0] != "," && (*w)[0] != ")" {
			o.Value = w.value()
		}
		list = append(list, o)
		if more = w.take(","); !more && !w.take(")") {
			w.refuse()
		}
	}
	return list
}

func (w *words) create(c *Command) {
	c.Slot, c.Temporary = w.value(), w.take("TEMPORARY")
	if w.take("PHYSICAL") {
		fail.Raise(ErrPhysical)
	} else if !w.take("LOGICAL") {
		w.refuse()
	}
	c.Plugin = w.value()
	options := w.options()
	if use := slices.IndexFunc(snapshotKeywords, w.take); use >= 0 {
		options = append(options, Option{"snapshot", snapshotUses[use]})
	}
	if w.take("TWO_PHASE") {
		options = append(options, Option{"two_phase", "true"})
	}
	for _, o := range distinct(options) {
		switch use := slices.Index(snapshotUses, o.Value); {
		case o.Name == "snapshot" && use >= 0:
			c.Snapshot = SnapshotUse(use)
		case o.Name == "two_phase":
			RefuseTwoPhase(o.flag())
		default:
			fail.With(invalidArgument, "unrecognized option of %s: %s %q", CreateSlot, o.Name, o.Value)
		}
	}
}

// RefuseTwoPhase fails if prepared transactions are asked for.
func RefuseTwoPhase(asked bool) {
	if asked {
		fail.Unsupported("two_phase")
	}
}

func (w *words) drop(c *Command) { c.Slot, c.Wait = w.value(), w.take("WAIT") }

func (w *words) start(c *Command) {
	if !w.take("SLOT") {
		fail.Raise(ErrPhysical)
	}
	if c.Slot = w.value(); !w.take("LOGICAL") {
		fail.Raise(ErrPhysical)
	}
	c.Start = LSN(fail.Must(types.ParseText(types.LSN, w.value(), nil)).LSN())
	c.Options = OptionsOf(w.options())
}

func distinct(options []Option) []Option {
	given := map[string]bool{}
	for _, o := range options {
		if given[o.Name] {
			fail.With(parse.SyntaxError, "conflicting or redundant options")
		}
		given[o.Name] = true
	}
	return options
}

func (o Option) flag() bool {
	on, err := option.ParseBool(o.Value)
	if err != nil {
		fail.With(parse.SyntaxError, "%s requires a Boolean value", o.Name)
	}
	return on
}

// OptionsOf checks the options of pgoutput.
func OptionsOf(list []Option) (options Options) {
	version := 0
	for _, o := range distinct(list) {
		ok := true
		switch o.Name {
		case "proto_version":
			n, err := strconv.Atoi(o.Value)
			version, ok = n, err == nil
		case "publication_names":
			options.Publications, ok = parse.SplitNames(o.Value, ',')
		case "binary":
			options.Binary = o.flag()
		case "two_phase":
			RefuseTwoPhase(o.flag())
		case "messages":
			options.Messages = o.flag()
		case "streaming": // This allows what never comes: changes before their commit.
			o.flag()
		default:
			fail.With(invalidArgument, "unrecognized pgoutput option: %s", o.Name)
		}
		if !ok {
			fail.With(invalidArgument, "invalid %s", o.Name)
		}
	}
	if version < 1 || version > 3 {
		fail.With(pgerr.NotSupported, "client sent proto_version=%d but we only support protocols 1 to 3", version)
	} else if len(options.Publications) == 0 {
		fail.With(invalidArgument, "publication_names parameter missing")
	}
	return options
}
