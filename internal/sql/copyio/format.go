// Package copyio reads and writes the three formats of COPY: text, CSV and binary.
package copyio

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/charset"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/parse"
)

// Format is the options of one COPY. It belongs to one goroutine.
type Format struct {
	Binary bool

	csv                      bool
	delimiter, quote, escape byte
	null                     string
	header, matchHeader      bool
	charset                  *charset.Charset
	dayFirst                 bool
	given                    map[string]*pg.Node

	columns []engine.Column
	// These have an element for each column.
	forceQuote, forceNull, forceNotNull []bool
	field                               []byte
}

var optionNames = []string{
	"format", "freeze", "delimiter", "null", "header", "quote", "escape", "encoding",
	"force_quote", "force_null", "force_not_null",
}

// ParseOptions checks the options of a COPY statement.
func ParseOptions(options []*pg.Node) (*Format, error) {
	f := &Format{given: map[string]*pg.Node{}}
	for _, option := range options {
		def := option.GetDefElem()
		if !slices.Contains(optionNames, def.GetDefname()) {
			return nil, pgerr.New(parse.SyntaxError, "option %q not recognized", def.GetDefname())
		}
		if f.has(def.Defname) {
			return nil, pgerr.New(parse.SyntaxError, "conflicting or redundant options")
		}
		f.given[def.Defname] = def.Arg
	}
	for _, step := range []func() error{f.parseKind, f.parseCharacters, f.parseHeader} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (f *Format) has(option string) bool {
	_, ok := f.given[option]
	return ok
}

func (f *Format) text(option, otherwise string) string {
	arg, ok := f.given[option]
	if !ok {
		return otherwise
	}
	switch value := arg.GetNode().(type) {
	case *pg.Node_String_:
		return value.String_.Sval
	case *pg.Node_Integer:
		return strconv.Itoa(int(value.Integer.Ival))
	case *pg.Node_Boolean:
		return strconv.FormatBool(value.Boolean.Boolval)
	}
	return "true"
}

func (f *Format) parseKind() error {
	kind := f.text("format", "text")
	if f.csv, f.Binary = kind == "csv", kind == "binary"; !f.csv && !f.Binary && kind != "text" {
		return pgerr.New("22023", "COPY format %q not recognized", kind)
	}
	for _, option := range []string{"delimiter", "null"} {
		if f.Binary && f.has(option) {
			return pgerr.New(parse.SyntaxError, "cannot specify %s in BINARY mode", strings.ToUpper(option))
		}
	}
	for _, option := range []string{"quote", "escape", "force_quote", "force_null", "force_not_null"} {
		if !f.csv && f.has(option) {
			return pgerr.New(pgerr.NotSupported, "COPY %s available only in CSV mode", strings.ReplaceAll(option, "_", " "))
		}
	}
	var err error
	f.charset, err = charset.Named(f.text("encoding", "utf8"))
	return err
}

// SetClient gives what the client's settings say of its data. The option ENCODING prevails.
func (f *Format) SetClient(encoding *charset.Charset, dayFirst bool) error {
	if f.dayFirst = dayFirst; !f.has("encoding") {
		f.charset = encoding
	}
	if f.Binary && encoding != nil {
		return pgerr.New(pgerr.NotSupported, "a binary COPY is supported only under the client_encoding UTF8")
	}
	return nil
}

func (f *Format) parseCharacters() error {
	delimiter, null := "\t", `\N`
	if f.csv {
		delimiter, null = ",", ""
	}
	quote := f.text("quote", `"`)
	for _, c := range []struct {
		option, otherwise string
		to                *byte
	}{{"delimiter", delimiter, &f.delimiter}, {"quote", quote, &f.quote}, {"escape", quote, &f.escape}} {
		value := f.text(c.option, c.otherwise)
		if len(value) != 1 {
			return pgerr.New(pgerr.NotSupported, "COPY %s must be a single one-byte character", c.option)
		}
		*c.to = value[0]
	}
	f.null = f.text("null", null)
	switch {
	case strings.ContainsAny(string(f.delimiter)+f.null, "\r\n"):
		return pgerr.New("22023", "COPY delimiter and null representation cannot use newline or carriage return")
	case !f.csv && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, f.delimiter) >= 0, f.csv && f.delimiter == f.quote:
		return pgerr.New("22023", "COPY delimiter cannot be %q", string(f.delimiter))
	case strings.IndexByte(f.null, f.delimiter) >= 0, f.csv && strings.IndexByte(f.null, f.quote) >= 0:
		return pgerr.New(pgerr.NotSupported, "COPY delimiter and quote must not appear in the NULL specification")
	}
	return nil
}

func (f *Format) parseHeader() error {
	switch strings.ToLower(f.text("header", "false")) {
	case "false", "off", "0":
	case "true", "on", "1":
		f.header = true
	case "match":
		f.header, f.matchHeader = true, true
	default:
		return pgerr.New(parse.SyntaxError, `header requires a Boolean value or "match"`)
	}
	if f.header && f.Binary {
		return pgerr.New(pgerr.NotSupported, "cannot specify HEADER in BINARY mode")
	}
	return nil
}

// SetColumns says what is copied, and which way. It must be called before rows are read or written.
func (f *Format) SetColumns(columns []engine.Column, in bool) (err error) {
	f.columns = columns
	if f.matchHeader && !in {
		return pgerr.New(pgerr.NotSupported, `cannot use "match" with HEADER in COPY TO`)
	}
	if f.forceQuote, err = f.columnSet("force_quote", !in); err != nil {
		return err
	}
	if f.forceNull, err = f.columnSet("force_null", in); err != nil {
		return err
	}
	f.forceNotNull, err = f.columnSet("force_not_null", in)
	return err
}

func (f *Format) columnSet(option string, applies bool) ([]bool, error) {
	if f.has(option) && !applies {
		return nil, pgerr.New(pgerr.NotSupported, "COPY %s is not available in this direction", strings.ReplaceAll(option, "_", " "))
	}
	arg := f.given[option]
	set := slices.Repeat([]bool{arg.GetAStar() != nil}, len(f.columns))
	for _, name := range parse.Names(arg.GetList().GetItems()) {
		i := slices.IndexFunc(f.columns, func(c engine.Column) bool { return c.Name == name })
		if i < 0 {
			return nil, pgerr.New("42P10", "%s column %q not referenced by COPY", strings.ToUpper(option), name)
		}
		set[i] = true
	}
	return set, nil
}
