package copyio

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"unicode/utf8"

	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// FuzzRoundTrip checks that every format reads back what it wrote.
func FuzzRoundTrip(f *testing.F) {
	for _, seed := range []string{"", `\.`, `\N`, "nil", "a,b|c", "\"'\\", "\t\r\n\b\x01", " é "} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
			return
		}
		for _, options := range []string{"FORMAT text", "DELIMITER '|', HEADER", "FORMAT csv, HEADER", `FORMAT csv, QUOTE '''', ESCAPE '\', NULL 'nil'`, "FORMAT binary"} {
			roundTrip(t, options, []types.Value{types.NewText(text)})
			roundTrip(t, options, []types.Value{types.NewText(text), types.Null, types.NewText(text)})
		}
	})
}

func roundTrip(t *testing.T, options string, row []types.Value) {
	statement, err := parse.One("COPY t TO STDOUT (" + options + ")")
	if err != nil {
		t.Fatal(err)
	}
	columns := []engine.Column{{Name: "a", Type: types.Text}, {Name: "b\n", Type: types.Text}, {Name: `c"`, Type: types.Text}}
	format, err := ParseOptions(statement.Node.GetCopyStmt().Options)
	if err == nil {
		err = format.SetColumns(columns[:len(row)], false)
	}
	if err != nil {
		t.Fatal(err)
	}
	data := append(format.AppendRow([]byte(format.Header()), row, nil), format.Trailer()...)
	// The part that is in memory may end anywhere.
	for split := range len(data) + 1 {
		reader := format.NewReader(data[:split], nil)
		reader.Continue(bytes.NewReader(data[split:]), int64(len(data)-split))
		got, err := reader.Next()
		for i := 0; err == nil && i < len(row); i++ {
			if got[i].IsNull() != row[i].IsNull() || got[i].Text() != row[i].Text() {
				t.Errorf("with %s, %q gave %q in column %d, want %q", options, data, got[i].Text(), i, row[i].Text())
			}
		}
		if _, end := reader.Next(); err != nil || end != io.EOF {
			t.Errorf("with %s, %q gave %v and then %v", options, data, err, end)
		}
	}
}
