package migrate

import (
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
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
		names := changedNames(s.In(exec.Scope{Database: d.OID}, catalog.Founder), d.OID)
		for _, t := range s.Catalog.Tables {
			for ; t != nil && t.Database == d.OID; t = t.Successor {
				setAside(t, func(text string) bool { return mentionsAny(text, names) })
			}
		}
	}
}

// changedNames returns those of a database's functions and views that may mean something else, or name one that may.
func changedNames(s *plan.Schema, database uint32) (names []string) {
	c, texts := s.Catalog, map[string]string{}
	var displaced []string
	for _, f := range c.Functions {
		if f.Database != database {
			continue
		}
		if f.Extension == 0 && s.HasBuiltin(f.Name) {
			displaced = append(displaced, f.Name)
		}
		texts[f.Name] += " " + f.Body
		for _, arg := range f.Args {
			texts[f.Name] += " " + arg.Default
		}
	}
	for _, v := range c.Views {
		if v.Database == database {
			texts[v.Name] += " " + v.Query
		}
	}
	for name, text := range texts {
		if hidesWords(text) || mentionsAny(text, []string{"collate"}) || mentionsAny(qualifiedName.ReplaceAllString(text, " "), displaced) {
			names = append(names, name)
			delete(texts, name)
		}
	}
	for sought := names; len(sought) > 0; {
		known := len(names)
		for name, text := range texts {
			if mentionsAny(text, sought) {
				names = append(names, name)
				delete(texts, name)
			}
		}
		sought = names[known:]
	}
	return names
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
