package monitor

import (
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
	// latest is where it was last counted, which spares nearly every call the table's lock.
	latest atomic.Pointer[entry]
}

func (f *Form) learn(statement string) {
	f.once.Do(func() {
		f.id, f.text = Normalize(statement)
		f.written = shorten(parse.WithoutPasswords(statement), maxText)
	})
}

// shorten returns a copy, which does not keep a long message alive.
func shorten(text string, limit int) string {
	return strings.ToValidUTF8(strings.Clone(text[:min(len(text), limit)]), "")
}

// Normalize returns a statement without its comments, and with a parameter in place of each constant. The id is
// the same at every node, whatever the spacing, the case of the keywords, and which values came as parameters.
func Normalize(statement string) (id int64, text string) {
	statement = statement[:min(len(statement), maxNormalized)]
	var hashed, shown []byte
	parameters, end := highestParameter(statement), 0
	lexer := parse.Lexer{Text: statement}
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		if t.Pos > end && len(shown) > 0 {
			shown = append(shown, ' ')
		}
		word, meaning := t.Text, t.Text
		switch {
		case t.Is("$"):
			word, meaning = word+lexer.Next().Text, "$"
			t.Text = word
		case t.Kind == parse.Number, t.Kind == parse.String:
			parameters++
			word, meaning = "$"+strconv.Itoa(parameters), "$"
		case t.Kind == parse.Word:
			meaning = strings.ToLower(word)
		}
		end = t.Pos + len(t.Text)
		shown, hashed = append(shown, word...), append(append(hashed, meaning...), 0)
	}
	return int64(xxhash.Sum64(hashed)), shorten(string(shown), maxText)
}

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
