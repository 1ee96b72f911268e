package monitor

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/sql/parse"
)

const (
	// maxText bounds a statement's text wherever it is kept or shown, as track_activity_query_size does.
	maxText = 1 << 10
	// maxNormalized is how much of a statement tells it from others.
	maxNormalized = 16 << 10
)

// Form is what statements that differ only in their constants have in common. It belongs to a parsed
// statement, and is worked out when that is first run. Its zero value is ready for use.
type Form struct {
	once sync.Once
	id   int64
	// text is normalised, and written is as it was parsed.
	text, written string
	// hidden takes the place of written, once a Call has had a secret.
	hidden atomic.Pointer[string]
	// latest is where it was last counted, which spares nearly every call the table's lock.
	latest atomic.Pointer[entry]
}

func (f *Form) learn(statement string, lifted bool) {
	f.once.Do(func() {
		f.id, f.text = normalize(statement, lifted)
		f.written = shorten(parse.WithoutPasswords(statement), maxText)
	})
}

func (f *Form) shown() string { return *cmp.Or(f.hidden.Load(), &f.written) }

// shorten returns a copy, which does not keep a long message alive.
func shorten(text string, limit int) string {
	return strings.ToValidUTF8(strings.Clone(text[:min(len(text), limit)]), "")
}

// normalize returns a statement without its comments, and with a parameter in place of each constant. The id is
// the same at every node, whatever the spacing, the case of the keywords, and which values came as parameters.
// lifted says that the statement's parameters stand for constants too.
func normalize(statement string, lifted bool) (id int64, text string) {
	statement = statement[:min(len(statement), maxNormalized)]
	var hashed, shown []byte
	var parameters, end int
	if !lifted {
		parameters = highestParameter(statement)
	}
	// operand says that the last token may end one, and ordinals that only numbers and commas have followed a BY.
	var operand, ordinals bool
	lexer := parse.Lexer{Text: statement}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		if t.Pos < end {
			continue // It is the rest of a number.
		}
		if t.Pos > end && len(shown) > 0 {
			shown = append(shown, ' ')
		}
		if t.Kind == parse.Number || t.Is("$") || t.Is(".") || t.Is("-") && !operand {
			if whole := numberOrParameter.FindString(statement[t.Pos:]); whole != "" {
				t.Kind, t.Text = parse.Number, whole
			}
		}
		word, meaning := t.Text, t.Text
		switch {
		case t.Kind == parse.Number && strings.Contains(word, "$") && !lifted:
			meaning = "$"
		case t.Kind == parse.Number && !ordinals, t.Kind == parse.String:
			parameters++
			word, meaning = "$"+strconv.Itoa(parameters), "$"
		case t.Kind == parse.Word:
			meaning = strings.ToLower(word)
		}
		end, operand = t.Pos+len(t.Text), t.Kind != parse.Symbol && !t.Is("select") || t.Is(")") || t.Is("]")
		ordinals = t.Is("by") || ordinals && (t.Kind == parse.Number || t.Is(","))
		shown, hashed = append(shown, word...), append(append(hashed, meaning...), 0)
	}
	return int64(xxhash.Sum64(hashed)), shorten(string(shown), maxText)
}

var numberOrParameter = regexp.MustCompile(`^-?(\$\d+|(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?)`)

func highestParameter(statement string) (highest int) {
	lexer := parse.Lexer{Text: statement}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		if t.Is("$") {
			n, _ := strconv.Atoi(lexer.Next().Text) // It is 0 for what is no parameter.
			highest = max(highest, n)
		}
	}
	return highest
}
