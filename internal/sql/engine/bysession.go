package engine

import (
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
)

// sessionWords are those by which SQL asks for the settings, the role, the client or the time of a session.
var sessionWords = strings.Fields(`current_setting pg_settings show current_schema current_schemas current_database current_catalog
	current_user current_role session_user user pg_has_role inet_client_addr inet_client_port
	now transaction_timestamp statement_timestamp clock_timestamp current_timestamp current_date current_time localtimestamp localtime`)

// word matches a name, with the dot before it if it is qualified.
var word = regexp.MustCompile(`(\.?)(?:"([^"]+)"|([\pL_][\pL\pN_$]*))`)

// zoneSetting does not count, since the audit tries other zones. A function may well set its own.
var zoneSetting = regexp.MustCompile(`(?i)current_setting\s*\(\s*'timezone'`)

// asksSession reports whether bound texts lead to one of sessionWords, or to a name whose meaning is up to the search_path.
// It goes by words alone, and errs towards yes.
func asksSession(c *catalog.Catalog, database uint32, texts []string) bool {
	n := &reach{functions: map[string][]*catalog.Function{}, schemas: map[string]string{}, ambiguous: map[string]bool{}, followed: map[string]bool{}}
	for _, f := range c.Functions {
		if f.Database == database {
			n.functions[f.Name] = append(n.functions[f.Name], f)
			n.note(f.Name, f.Namespace)
		}
	}
	for _, t := range c.Tables {
		if t.Database == database {
			n.note(t.Name, t.Namespace)
		}
	}
	for _, v := range c.Views {
		if v.Database == database {
			n.note(v.Name, v.Namespace)
		}
	}
	return n.asks(&catalog.Function{Body: strings.Join(texts, " "), Bound: true})
}

// reach follows the names of one database from text to text.
type reach struct {
	functions map[string][]*catalog.Function
	// schemas has one of those that have a name, and ambiguous the names that several have.
	schemas             map[string]string
	ambiguous, followed map[string]bool
}

func (n *reach) note(name string, in catalog.Namespace) {
	if in.Temporary() {
		return
	}
	if other, seen := n.schemas[name]; seen && other != in.Schema {
		n.ambiguous[name] = true
	}
	n.schemas[name] = in.Schema
}

func (n *reach) asks(f *catalog.Function) bool {
	byPath := !f.Bound && f.SearchPath == nil
	for _, match := range word.FindAllStringSubmatch(zoneSetting.ReplaceAllString(f.Body, ""), -1) {
		name, qualified := match[2]+strings.ToLower(match[3]), match[1] != ""
		if byPath && !qualified && n.ambiguous[name] {
			return true
		}
		// Where a user's function has such a name, the rows may be from before a built-in one displaced it.
		if n.functions[name] == nil && slices.Contains(sessionWords, name) {
			return true
		}
		if n.followed[name] {
			continue
		}
		if n.followed[name] = true; slices.ContainsFunc(n.functions[name], n.asks) {
			return true
		}
	}
	return false
}
