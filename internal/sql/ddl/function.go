package ddl

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

const invalidDefinition pgerr.Code = "42P13"

func functionName(list []*pg.Node) string {
	parts := parse.Names(list)
	if len(parts) > 1 {
		requirePublic(parts[len(parts)-2])
	}
	return parts[len(parts)-1]
}

func (c *Change) createFunction(n *pg.CreateFunctionStmt) string {
	c.requireCreate()
	def := &catalog.Function{Name: functionName(n.Funcname), Owner: c.run.User, Procedure: n.IsProcedure, Volatility: "volatile"}
	if n.SqlBody != nil {
		def.Language, def.Body = "sql", standardBody(n.SqlBody)
	}
	ApplyOptions(def, n.Options)
	c.parameters(def, n.Parameters)
	c.returnType(def, n.ReturnType)
	i := slices.IndexFunc(c.Catalog.Functions, func(f *catalog.Function) bool {
		return f.Name == def.Name && slices.Equal(f.ArgTypes(), def.ArgTypes())
	})
	if i < 0 {
		def.OID, def.Grants = c.Catalog.NewOID(), catalog.Grants{catalog.Public: catalog.Execute}
		c.Catalog.Functions = append(c.Catalog.Functions, def)
	} else {
		old := c.Catalog.Functions[i]
		if !n.Replace {
			fail.With("42723", "function %q already exists with same argument types", def.Name)
		}
		c.requireOwner("function", old.Name, old.Owner)
		requireCompatible(old, def)
		def.OID, def.Owner, def.Grants = old.OID, old.Owner, old.Grants
		c.Catalog.Functions[i] = def
	}
	c.after().Verify(def)
	if def.Procedure {
		return "CREATE PROCEDURE"
	}
	return "CREATE FUNCTION"
}

func standardBody(body *pg.Node) string {
	if body.GetReturnStmt() == nil {
		fail.Unsupported("BEGIN ATOMIC")
	}
	return "SELECT " + text(body.GetReturnStmt().Returnval)
}

// ApplyOptions sets what the options of CREATE FUNCTION or DO say. Hints to a planner are ignored,
// and so is a search_path, since there is only one schema for it to name.
func ApplyOptions(def *catalog.Function, options []*pg.Node) {
	given := map[string]bool{"as": def.Body != ""}
	for _, n := range options {
		if name := n.GetDefElem().Defname; given[name] {
			fail.With(parse.SyntaxError, "conflicting or redundant options")
		} else {
			given[name] = name != "set"
		}
		switch option := n.GetDefElem(); option.Defname {
		case "as":
			def.Body = option.Arg.GetString_().GetSval()
			if option.Arg.GetList() != nil {
				def.Body = parse.Names(option.Arg.GetList().Items)[0]
			}
		case "language":
			def.Language = strings.ToLower(option.Arg.GetString_().GetSval())
		case "volatility":
			def.Volatility = option.Arg.GetString_().GetSval()
		case "strict":
			def.Strict = option.Arg.GetBoolean().GetBoolval()
		case "security":
			def.SecurityDefiner = option.Arg.GetBoolean().GetBoolval()
		case "cost", "rows", "parallel", "leakproof":
		default:
			if option.Arg.GetVariableSetStmt().GetName() != "search_path" {
				fail.Unsupported("the function option %s", strings.ToUpper(option.Defname))
			}
		}
	}
	switch def.Language {
	case "plpgsql", "sql":
		if !given["as"] {
			fail.With(invalidDefinition, "no function body specified")
		}
	case "":
		fail.With(invalidDefinition, "no language specified")
	default:
		fail.Unsupported("LANGUAGE %s", def.Language)
	}
}

func (c *Change) parameters(def *catalog.Function, list []*pg.Node) {
	var names []string
	for _, n := range list {
		written := n.GetFunctionParameter()
		p := catalog.Param{Name: written.Name, Type: c.typeOf(written.ArgType).Base(), Default: text(written.Defexpr)}
		if p.Name != "" && slices.Contains(names, p.Name) {
			fail.With(invalidDefinition, "parameter name %q used more than once", p.Name)
		}
		names = append(names, p.Name)
		mode := strings.TrimPrefix(written.Mode.String(), "FUNC_PARAM_")
		if mode == "VARIADIC" || mode == "OUT" && def.Procedure {
			fail.Unsupported("a %s parameter here", mode)
		}
		if mode != "OUT" && mode != "TABLE" {
			if p.Default == "" && len(def.Args) > 0 && def.Args[len(def.Args)-1].Default != "" {
				fail.With(invalidDefinition, "input parameters after one with a default value must also have defaults")
			}
			plan.NewUnit(c.before).Default(p.Default, p.Type, p.Name)
			def.Args = append(def.Args, p)
		}
		if mode == "OUT" || mode == "INOUT" || mode == "TABLE" {
			def.Results, def.Outputs = append(def.Results, catalog.Param{Name: p.Name, Type: p.Type}), true
		}
	}
	for i := range def.Results {
		if def.Results[i].Name == "" && len(def.Results) > 1 {
			def.Results[i].Name = fmt.Sprint("column", i+1)
		}
	}
}

func (c *Change) returnType(def *catalog.Function, written *pg.TypeName) {
	def.Set = written.GetSetof()
	switch parts := parse.Names(written.GetNames()); {
	case def.Outputs:
	case def.Procedure:
		def.Results = []catalog.Param{{Type: types.Void}}
	case written == nil:
		fail.With(invalidDefinition, "function result type must be specified")
	case slices.Contains([]string{"trigger", "record"}, parts[len(parts)-1]):
		fail.Unsupported("a function that returns %s", parts[len(parts)-1])
	case !written.PctType && parts[0] != "pg_catalog" && c.Catalog.Table(parts[len(parts)-1]) != nil:
		for _, column := range c.Catalog.Table(parts[len(parts)-1]).Columns {
			def.Results = append(def.Results, catalog.Param{Name: column.Name, Type: column.Type})
		}
	default:
		def.Results = []catalog.Param{{Type: c.typeOf(written).Base()}}
	}
	if len(def.Results) == 0 {
		fail.Unsupported("a function that returns no columns")
	}
}

func requireCompatible(old, def *catalog.Function) {
	sameType := func(a, b catalog.Param) bool { return a.Type == b.Type }
	if old.Set != def.Set || old.Procedure != def.Procedure || !slices.EqualFunc(old.Results, def.Results, sameType) {
		fail.With(invalidDefinition, "cannot change return type of existing function; use DROP FUNCTION first")
	}
	for i, p := range old.Args {
		if p.Name != "" && p.Name != def.Args[i].Name {
			fail.With(invalidDefinition, "cannot change name of input parameter %q; use DROP FUNCTION first", p.Name)
		}
	}
}

// function returns the function that a statement names, or an error if there is none.
func (c *Change) function(object *pg.ObjectWithArgs) (*catalog.Function, *pgerr.Error) {
	name := functionName(object.Objname)
	var args []types.Type
	var shown []string
	for _, arg := range object.Objargs {
		t := c.typeOf(arg.GetTypeName()).Base()
		args, shown = append(args, t), append(shown, t.String())
	}
	var found *catalog.Function
	for _, f := range c.Catalog.Functions {
		if f.Name == name && (object.ArgsUnspecified || slices.Equal(f.ArgTypes(), args)) {
			if found != nil {
				fail.With("42725", "function name %q is not unique", name)
			}
			found = f
		}
	}
	if found == nil {
		return nil, pgerr.New("42883", "function %s(%s) does not exist", name, strings.Join(shown, ", "))
	}
	return found, nil
}

// dropFunction returns an error only if there is no such function.
func (c *Change) dropFunction(object *pg.ObjectWithArgs) *pgerr.Error {
	var def *catalog.Function
	var err *pgerr.Error
	if raised := fail.Try(func() { def, err = c.function(object) }); raised != nil {
		// A function of a schema or a type that does not exist is missing too.
		if err = pgerr.From(raised); err.Code != "3F000" && err.Code != "42704" {
			fail.Raise(raised)
		}
	}
	if err == nil {
		c.requireOwner("function", def.Name, def.Owner)
		c.Catalog.Functions = slices.DeleteFunc(c.Catalog.Functions, func(f *catalog.Function) bool { return f == def })
		c.requireIntact("2BP01", "drop function "+def.Name)
	}
	return err
}
