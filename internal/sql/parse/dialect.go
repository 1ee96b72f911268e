package parse

import (
	"math/big"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewater/internal/base/pgerr"
)

// The parser is PostgreSQL 17's, and the server speaks the SQL of 15. This file makes up the difference.

// laterKeywords are plain names in 15. In 17 they cannot name a function, a type or a parameter, or in one case anything.
var laterKeywords = []string{
	"system_user", "merge_action", "json_array", "json_arrayagg", "json_exists", "json_object", "json_objectagg",
	"json_query", "json_scalar", "json_serialize", "json_table", "json_value",
}

// So is json. But nearly always it means the type, which both grammars read alike, so it is hidden only after a syntax error.
var laterKeywordsWithJSON = append([]string{"json"}, laterKeywords...)

// parseDialect is parseTree for the SQL of PostgreSQL 15.
func (p Parser) parseDialect(text string) (*pg.ParseResult, int, error) {
	plain := disguise(text, laterKeywords)
	tree, memory, err := p.parseDisguised(plain)
	if err != nil && pgerr.From(err).Code == SyntaxError {
		if wider := disguise(text, laterKeywordsWithJSON); wider.text != plain.text {
			return p.parseDisguised(wider)
		}
	}
	return tree, memory, err
}

// disguised is a text in which some keywords have given way to names of the same length, so that locations stay right.
type disguised struct {
	text string
	// keywords has the keyword that each of those names stands for.
	keywords map[string]string
	// laterNumbers says that the text may have a number such as 1_000 or 0xFF.
	laterNumbers bool
}

func disguise(text string, keywords []string) disguised {
	d := disguised{text: text}
	var changed []byte
	var names map[string]string
	lexer := Lexer{Text: text}
	for t := lexer.Next(); t.Kind != End; t = lexer.Next() {
		if t.Kind == Number && isLetter(lexer.at(0)) {
			d.laterNumbers = true
		}
		if t.Kind != Word {
			continue
		}
		i := slices.IndexFunc(keywords, t.Is)
		if i < 0 {
			continue
		}
		if changed == nil {
			changed, names, d.keywords = []byte(text), map[string]string{}, map[string]string{}
		}
		keyword := keywords[i]
		if names[keyword] == "" {
			names[keyword] = unusedName(text, keyword, i)
			d.keywords[names[keyword]] = keyword
		}
		copy(changed[t.Pos:], names[keyword])
	}
	if changed != nil {
		d.text = string(changed)
	}
	return d
}

// unusedName returns a name as long as the keyword that is nowhere in the text, or failing that the keyword itself.
func unusedName(text, keyword string, number int) string {
	text = strings.ToLower(text)
	for _, digit := range "0123456789" {
		if name := string([]rune{'a' + rune(number), '$', digit}) + keyword[3:]; !strings.Contains(text, name) {
			return name
		}
	}
	return keyword
}

func (p Parser) parseDisguised(d disguised) (*pg.ParseResult, int, error) {
	tree, memory, err := p.parseTree(d.text)
	switch {
	case err != nil && d.keywords != nil:
		revealed := *pgerr.From(err)
		for name, keyword := range d.keywords {
			revealed.Message = strings.ReplaceAll(revealed.Message, name, keyword)
		}
		return nil, 0, &revealed
	case err == nil && (d.keywords != nil || d.laterNumbers):
		walk(tree.ProtoReflect(), d.reveal)
	}
	return tree, memory, err
}

// reveal puts the keywords back into a node, and its number into plain decimal digits.
func (d disguised) reveal(m protoreflect.Message) {
	if number, ok := m.Interface().(*pg.Float); ok {
		number.Fval = decimal(number.Fval)
		return
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if field.Kind() == protoreflect.StringKind && !field.IsList() {
			if keyword, ok := d.keywords[v.String()]; ok {
				m.Set(field, protoreflect.ValueOfString(keyword))
			}
		}
		return true
	})
}

// maxRadixDigits keeps the conversion of a number short. The planner refuses a longer one.
const maxRadixDigits = 10_000

// decimal is for the numbers that the parser leaves as text: all but the integers of 32 bits.
func decimal(number string) string {
	number = strings.ReplaceAll(number, "_", "")
	if strings.ContainsAny(number, "xXoObB") && len(number) <= maxRadixDigits {
		if n, ok := new(big.Int).SetString(number, 0); ok {
			return n.String()
		}
	}
	return number
}
