package migrate

import (
	_ "embed"
	"slices"
	"strings"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// rebind tags the calls in stored texts with the functions that they were written for. Earlier releases stored only names,
// so a later overload could take a function's place. No function can be created before this has been done.
func rebind(schema *plan.Schema) {
	all := schema.Catalog
	if all.Naming == catalog.ByOID {
		return
	}
	for _, d := range all.Databases {
		in := schema.In(exec.Scope{Database: d.OID}, catalog.Founder)
		// A catalog that names by schema may have kept some texts from before.
		converted := func(text ddl.Text) bool {
			return history{in, text, all.Naming == catalog.Bare}.convert() || history{in, text, all.Naming != catalog.Bare}.convert()
		}
		// A text may not compile until those of the views and defaults that it uses have been converted.
		pending := ddl.Texts(all, d.OID)
		for left := len(pending) + 1; len(pending) < left; {
			left = len(pending)
			pending = slices.DeleteFunc(pending, converted)
		}
	}
	all.Naming = catalog.ByOID
}

// history is what is known of when a text was written. It implements plan.History.
type history struct {
	schema *plan.Schema
	text   ddl.Text
	// oneSchema says that a cluster had only one then, so that a name without a schema may be of a user's function.
	oneSchema bool
}

// convert reports false of a text that cannot be compiled, and leaves it as it is.
func (h history) convert() bool {
	err := fail.Try(func() {
		text, uses := h.schema.Rebind(h.text.Stored, *h.text.Text, h)
		if *h.text.Text = text; h.text.View != nil {
			h.text.View.Uses = uses
		}
	})
	fail.IfTransient(err)
	return err == nil
}

// existed reports whether the text may have been written for a function. A view has recorded that.
// OIDs are given in order, so an index or a check is younger than its functions. The rest may be younger than the object
// that has them, and then the benefit of the doubt goes only to a function whose owner could have changed the text anyway.
func (h history) existed(f *catalog.Function) bool {
	switch {
	case h.text.View != nil:
		return h.text.View.Use(f.OID) != nil
	case h.text.MadeAs != 0:
		return f.OID < h.text.MadeAs
	}
	return f.OID < h.text.Of.OID || h.schema.Catalog.Owns(h.schema.Actor(f.Owner).Role, *h.text.Of.Owner)
}

func (h history) BareSchema() string {
	if h.oneSchema {
		return catalog.PublicSchema
	}
	return ""
}

func (h history) Callee(call plan.Overloads) (_ *plan.Routine, builtIn bool) {
	r, positions := h.choose(call)
	if call.Bare && (r == nil || prefersBuiltin(call, r, positions)) {
		return nil, true
	}
	// A rename may have written a later function into a view, in the place of a built-in one.
	return r, h.text.View != nil && r != nil && !h.existed(r.Def) && fitsBuiltin(call)
}

// choose prefers the functions that are known to have existed. The call was not ambiguous then, so
// if it is now, the newest are left out until it is not.
func (h history) choose(call plan.Overloads) (*plan.Routine, []int) {
	existed := slices.DeleteFunc(slices.Clone(call.Routines), func(r *plan.Routine) bool { return !h.existed(r.Def) })
	for _, list := range [][]*plan.Routine{existed, call.Routines} {
		for ; len(list) > 0; list = list[:len(list)-1] {
			if r, positions := call.Choose(list); r != nil {
				return r, positions
			}
		}
	}
	return nil, nil
}

// laterBuiltins names the built-in functions that releases with one schema did not have.
//
//go:embed later.txt
var laterBuiltins string

// prefersBuiltin is the rule of the releases with one schema: a user's function had to fit exactly to displace one of theirs.
func prefersBuiltin(call plan.Overloads, r *plan.Routine, positions []int) bool {
	exact := slices.EqualFunc(call.Args, positions, func(t types.Type, at int) bool { return t.Is(r.Def.Args[at].Type) })
	return !exact && builtin.Exists(call.Name) && !slices.Contains(strings.Fields(laterBuiltins), call.Name) && fitsBuiltin(call)
}

func fitsBuiltin(call plan.Overloads) bool {
	_, err := builtin.Function(call.Name, call.Args)
	return err == nil
}

// AliasSchema finds one only if just one schema has the name, since the literal was looked up by each session's search path.
func (h history) AliasSchema(literal string, t types.Type) string {
	names, _ := parse.SplitNames(strings.TrimSuffix(literal, "[]"), '.')
	if len(names) != 1 {
		return ""
	}
	has := h.schema.HasRelation
	if _, notBuiltIn := types.Lookup(names[0], nil, false); t == types.Regtype && notBuiltIn != nil && !plan.GrammarNamesType(literal) {
		has = func(in catalog.Namespace, name string) bool { return h.schema.Catalog.Enum(in, name) != nil }
	} else if t != types.Regclass || has(h.schema.Namespace(catalog.CatalogSchema), names[0]) {
		return ""
	}
	var found []string
	for _, schema := range h.schema.Database.Schemas {
		if in := h.schema.Namespace(schema.Name); !in.Temporary() && has(in, names[0]) {
			found = append(found, schema.Name)
		}
	}
	if len(found) != 1 {
		return ""
	}
	return found[0]
}

func (h history) CameLater(table uint32, ordinal int) bool {
	if h.text.View == nil {
		return false
	}
	use := h.text.View.Use(table)
	return use != nil && !slices.Contains(use.Columns, ordinal)
}
