package parse

import (
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
)

// chains are the ways to make a tree as high as the text is long: a start, a link, a middle and a closing link.
var chains = map[string][4]string{
	"sum":        {"SELECT 1", "+1"},
	"signs":      {"SELECT ", "- ", "x"},
	"casts":      {"SELECT 1", "::int"},
	"not":        {"SELECT ", "NOT ", "x"},
	"tests":      {"SELECT x", " ISNULL"},
	"between":    {"SELECT x", " BETWEEN 1 AND 2 IS TRUE"},
	"calls":      {"SELECT ", "f(1, ", "1", ")"},
	"arrays":     {"SELECT ARRAY", "[", "1", "]"},
	"subqueries": {"SELECT ", "(SELECT 1, ", "1", ")"},
	"cases":      {"SELECT ", "CASE WHEN a AND b THEN 1 ELSE ", "1", " END"},
	"case links": {"SELECT 1", " + CASE WHEN a OR b THEN 1 END"},
	"and or":     {"SELECT ", "a AND (b OR ", "c", ")"},
	"left deep":  {"SELECT ", "(", "1", "+1+1+1+1+1+1+1+1+1+1)"},
	"unions":     {"SELECT 1, 2", " UNION SELECT 1, 2"},
	"joins":      {"SELECT FROM t", " JOIN t ON a AND b"},
	"strings":    {"SELECT 1", ` || E'\',' || ',''' || $a$,$$,$a$ || "," /* /* , */ , */ -- ,` + "\n"},
	"keywords":   {"SELECT 1", " + t.or"},
	"continued":  {"SELECT 1", " || E'a'\n'\\',' "},
}

func chain(parts [4]string, links int) string {
	return parts[0] + strings.Repeat(parts[1], links) + parts[2] + strings.Repeat(parts[3], links)
}

// At every length a chain either parses or is refused. One that ran in this process would end it.
func TestNoChainOverflowsTheParser(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for name, parts := range chains {
		if _, err := Parse(chain(parts, 50)); err != nil {
			t.Errorf("%s: 50 links: %v", name, err)
		}
		for _, links := range []int{700, 2900} {
			if _, err := Parse(chain(parts, links)); err != nil && pgerr.From(err).Code != pgerr.LimitExceeded {
				t.Errorf("%s: %d links: %v", name, links, err)
			}
		}
		if _, err := Parse(chain(parts, 100_000)); err == nil || pgerr.From(err).Code != pgerr.LimitExceeded {
			t.Errorf("%s: 100,000 links: %v", name, err)
		}
	}
}

// The parser copies the subquery of a SET for each column, so every level makes the tree four times as large.
func TestAShortTextCannotMakeAHugeTree(t *testing.T) {
	copies := [4]string{"", "UPDATE t SET (a, b, c, d) = (WITH w AS (", "SELECT", ") SELECT)"}
	if _, err := Parse(chain(copies, 3)); err != nil {
		t.Error(err)
	}
	for _, levels := range []int{6, 8, 20} {
		if _, err := Parse(chain(copies, levels)); err == nil || pgerr.From(err).Code != pgerr.LimitExceeded {
			t.Errorf("%d levels: %v", levels, err)
		}
	}
}

// A child's limits grow with its input, and must leave room for any ordinary text.
func TestDenseTextsFitTheirLimits(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for _, parts := range [][4]string{{"SELECT 1", ",1"}, {"SELECT a", ",a+a*-a"}, {"SELECT", ";SELECT"}, {"VALUES(1)", ",(1)"}} {
		for _, bytes := range []int{16_000, 250_000} {
			if _, err := Parse(chain(parts, bytes/len(parts[1]))); err != nil {
				t.Errorf("%q, %d bytes: %v", parts, bytes, err)
			}
		}
	}
	for _, text := range []string{
		chain([4]string{"SELECT '", "x", "'"}, MaxBytes-100),
		chain([4]string{"INSERT INTO t VALUES (0, 'a', 0, 0)", ", (123456, 'abcdefgh', 1.5, NULL)"}, 200_000),
	} {
		if _, err := Parse(text); err != nil {
			t.Errorf("%.30s: %v", text, err)
		}
	}
}

func TestLongFlatStatementsAreAccepted(t *testing.T) {
	for _, parts := range [][4]string{
		{"INSERT INTO t VALUES (1, 'a')", ", (1 + 1, 'a')"},
		{"SELECT x IN (1", ", 2", ")"},
		{"SELECT x = 1", " OR x = 2 AND y BETWEEN 1 AND 2"},
		{"SELECT CASE x", " WHEN 1 THEN 2", " END"},
		{"SELECT 1", "; SELECT 1 UNION SELECT 2"},
		{"SELECT '", "1+(", "'"},
	} {
		if _, err := Parse(chain(parts, 5000)); err != nil {
			t.Errorf("%q: %v", parts, err)
		}
	}
}

func TestStatementsKeepTheirOwnText(t *testing.T) {
	statements, err := Parse("SELECT 'é;'; ;\n SELECT 2 ")
	if err != nil || len(statements) != 2 || statements[0].Text != "SELECT 'é;'" || !strings.HasSuffix(statements[1].Text, "SELECT 2") {
		t.Fatalf("got %v, %v", statements, err)
	}
	if _, err := One(statements[1].Text); err != nil {
		t.Error(err)
	}
}

// Literals are lifted, and functions' bodies split, rightly only if Lexer sees
// every comma and bracket that PostgreSQL's lexer does, and no other.
func FuzzLexerAgreesWithPostgreSQL(f *testing.F) {
	for _, parts := range chains {
		f.Add(chain(parts, 2))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Parse(text); err != nil {
			return
		}
		scanned, err := pg.Scan(text)
		if err != nil {
			t.Fatal(err)
		}
		var want, got strings.Builder
		for _, token := range scanned.Tokens {
			if token.Token < 128 && strings.ContainsRune(",()[];", rune(token.Token)) {
				want.WriteRune(rune(token.Token))
			}
		}
		lexer := Lexer{Text: text}
		for token := lexer.Next(); token.Kind != End; token = lexer.Next() {
			if token.Kind == Symbol && strings.Contains(",()[];", token.Text) {
				got.WriteString(token.Text)
			}
		}
		if got.String() != want.String() {
			t.Errorf("in %q the lexer finds %q, and PostgreSQL %q", text, &got, &want)
		}
	})
}
