package migrate

import (
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// qualifiedName matches the end of a name that has a schema, and so means what it did.
var qualifiedName = regexp.MustCompile(`[\w"](\."?\w+"?)+`)

// distrustChangedCalls sets aside what was computed, however indirectly, by a function that means something else since format 8:
// one that has a COLLATE, or that calls a user's function by a bare name which a built-in one may have taken over. Its body cannot
// be rewritten as a table's expressions are: the next CREATE OR REPLACE from its owner's files would undo that in silence.
//
// A body may be in any language, so this goes by words, and trusts none whose words do not show all that it runs. A needless
// doubt only costs a new index.
func distrustChangedCalls(s *plan.Schema) {
	for _, d := range s.Catalog.Databases {
		in := s.In(exec.Scope{Database: d.OID}, catalog.Founder)
		var displaced []string
		for _, f := range s.Catalog.Functions {
			if f.Database == d.OID && f.Extension == 0 && in.HasBuiltin(f.Name) {
				displaced = append(displaced, f.Name)
			}
		}
		distrustUsers(s.Catalog, d.OID, func(_, text string) bool {
			return hidesWords(text) || mentionsAny(text, []string{"collate"}) || mentionsAny(qualifiedName.ReplaceAllString(text, " "), displaced)
		})
	}
}

// distrustUsers sets aside what the changed functions and views of a database have computed.
func distrustUsers(c *catalog.Catalog, database uint32, changed func(name, text string) bool) {
	names := leadingTo(c, database, changed)
	for _, t := range c.Tables {
		for ; t != nil && t.Database == database; t = t.Successor {
			setAside(t, func(text string) bool { return mentionsAny(callsIn(text), names) })
		}
	}
}

// computesBy reports whether distrustUsers has anything to set aside, in any database.
func computesBy(c *catalog.Catalog, changed func(name, text string) bool) (found bool) {
	for _, d := range c.Databases {
		names := leadingTo(c, d.OID, changed)
		for _, t := range c.Tables {
			for ; t != nil && t.Database == d.OID && len(names) > 0; t = t.Successor {
				setAside(catalog.Clone(t), func(text string) bool {
					found = found || mentionsAny(callsIn(text), names)
					return false
				})
			}
		}
	}
	return found
}

// leadingTo returns the names of a database's functions and views that pass a test, or name one that does, however indirectly.
func leadingTo(c *catalog.Catalog, database uint32, test func(name, text string) bool) (names []string) {
	texts, calls := map[string]string{}, map[string]string{}
	add := func(name, text string) {
		texts[name] += " " + text
		calls[name] += " " + callsIn(text)
	}
	for _, f := range c.Functions {
		if f.Database != database {
			continue
		}
		add(f.Name, f.Body)
		for _, arg := range f.Args {
			add(f.Name, arg.Default)
		}
	}
	isView := map[string]bool{}
	for _, v := range c.Views {
		if v.Database == database {
			add(v.Name, v.Query)
			isView[v.Name] = true
		}
	}
	for name, text := range texts {
		if test(name, text) {
			names = append(names, name)
			delete(texts, name)
		}
	}
	for sought := names; len(sought) > 0; {
		known, views := len(names), slices.DeleteFunc(slices.Clone(sought), func(name string) bool { return !isView[name] })
		for name, text := range texts {
			if mentionsAny(calls[name], sought) || mentionsAny(text, views) {
				names = append(names, name)
				delete(texts, name)
			}
		}
		sought = names[known:]
	}
	return names
}

// callsIn returns those words of a text that may name a function. A column or a string that is only a namesake of one must not
// have an index set aside, since that can stop its table's writes.
func callsIn(text string) string {
	if hidesWords(text) {
		return text
	}
	var calls []string
	lexer := parse.Lexer{Text: text}
	for t := lexer.Next(); t.Kind != parse.End; {
		next := lexer.Next()
		if next.Is("(") {
			calls = append(calls, t.Text)
		}
		t = next
	}
	return strings.Join(calls, " ")
}

// hidesWords reports whether a text may build a statement, or spell a name with escapes.
func hidesWords(text string) bool {
	return mentionsAny(text, []string{"execute"}) || strings.Contains(strings.ToLower(text), `u&"`)
}

// mentionsAny reports whether a text has one of some names, in any case and not as a part of a longer word.
func mentionsAny(text string, names []string) bool {
	text = strings.ToLower(text)
	inWord := func(i int) bool {
		return i >= 0 && i < len(text) && (text[i] == '_' || 'a' <= text[i] && text[i] <= 'z' || '0' <= text[i] && text[i] <= '9')
	}
	return slices.ContainsFunc(names, func(name string) bool {
		name = strings.ReplaceAll(strings.ToLower(name), `"`, `""`)
		for from := 0; ; from++ {
			at := strings.Index(text[from:], name)
			if at < 0 {
				return false
			}
			if from += at; !inWord(from-1) && !inWord(from+len(name)) {
				return true
			}
		}
	})
}
