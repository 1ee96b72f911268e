package ddl

import (
	"fmt"
	"math"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

const invalidDefinition pgerr.Code = "42P13"

func (c *Change) createFunction(n *pg.CreateFunctionStmt) string {
	parts := parse.Names(n.Funcname)
	def := &catalog.Function{
		Namespace: c.namespaceForName(parts), Name: parts[len(parts)-1], Owner: c.run.User, Procedure: n.IsProcedure, Volatility: "volatile",
	}
	if n.SqlBody != nil {
		def.Language, def.Body = "sql", standardBody(n.SqlBody)
	}
	ApplyOptions(def, n.Options)
	c.setForFunction(def, n.Options)
	c.parameters(def, n.Parameters)
	if len(def.Args) > catalog.MaxArguments {
		fail.With("54023", "functions cannot have more than %d arguments", catalog.MaxArguments)
	}
	c.returnType(def, n.ReturnType)
	if !def.Set && slices.ContainsFunc(n.Options, func(o *pg.Node) bool { return o.GetDefElem().Defname == "rows" }) {
		fail.With(invalidValue, "ROWS is not applicable when function does not return a set")
	}
	if n.SqlBody != nil {
		c.bindBody(def, n.SqlBody.GetReturnStmt().Returnval)
	}
	i := slices.Index(c.Catalog.Functions, c.Catalog.Function(def.Namespace, def.Name, def.ArgTypes()))
	if i < 0 {
		def.OID = c.Catalog.NewOID()
		c.Catalog.Functions = append(c.Catalog.Functions, def)
		c.Catalog.GrantDefaults(def.Object())
	} else {
		old := c.Catalog.Functions[i]
		if !n.Replace {
			fail.With("42723", "function %q already exists with same argument types", def.Name)
		}
		c.requireOwner(old.Object())
		requireCompatible(old, def)
		def.OID, def.Owner, def.Grants, def.Comment, def.Extension = old.OID, old.Owner, old.Grants, old.Comment, old.Extension
		c.Catalog.Functions[i] = def
	}
	c.verifyBody(def)
	if def.Procedure {
		return "CREATE PROCEDURE"
	}
	return "CREATE FUNCTION"
}

// verifyBody lets a dump define a function before the tables that it uses.
func (c *Change) verifyBody(def *catalog.Function) {
	if err := fail.Try(func() { c.after().Verify(def, c.run.Interrupt) }); err != nil {
		if check, _ := c.run.Env.Setting("check_function_bodies"); check != "off" || pgerr.From(err).Code[:2] != "42" {
			fail.Raise(err)
		}
	}
}

func standardBody(body *pg.Node) string {
	if body.GetReturnStmt() == nil {
		fail.Unsupported("BEGIN ATOMIC")
	}
	return "SELECT " + text(body.GetReturnStmt().Returnval)
}

// bindBody settles the names in a body that is written as RETURN, as PostgreSQL does. It looks up those of any other at each call.
func (c *Change) bindBody(def *catalog.Function, value *pg.Node) {
	if def.Language != "sql" {
		fail.With(invalidDefinition, "inline SQL function body only valid for language SQL")
	}
	query := &pg.SelectStmt{
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(value, 0)}, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}
	def.Body = c.usable(c.before.Define(c.run.Env, plan.Stored{Query: true, Body: def}, &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}}, c.run.Interrupt))
	def.Bound = true
}

// plannerHints are checked and forgotten. Tidewater has no costs, runs no query in parallel, and takes no function to be leakproof.
var plannerHints = option.Set{"parallel": option.Enum("safe", "restricted", "unsafe"), "leakproof": option.Bool}.
	Add(option.Real(math.SmallestNonzeroFloat32, math.MaxFloat32), "cost", "rows")

// ApplyOptions sets what the options of CREATE FUNCTION or DO say.
func ApplyOptions(def *catalog.Function, options []*pg.Node) {
	given := map[string]bool{"as": def.Body != ""}
	for _, n := range options {
		if name := n.GetDefElem().Defname; given[name] {
			fail.With(parse.SyntaxError, "conflicting or redundant options")
		} else {
			given[name] = name != "set"
		}
		option := n.GetDefElem()
		if def.Procedure && !slices.Contains([]string{"as", "language", "security", "set"}, option.Defname) {
			fail.With(invalidDefinition, "invalid attribute in procedure definition")
		}
		switch option.Defname {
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
			plannerHints.Read([]*pg.Node{n}, invalidValue)
		case "set": // which is left to setForFunction
		default:
			fail.Unsupported("the function option %s", strings.ToUpper(option.Defname))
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

func searchPathOption(n *pg.VariableSetStmt, schema *plan.Schema) *string {
	switch n.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		return new(plan.SettingText("search_path", n.Args))
	case pg.VariableSetKind_VAR_SET_CURRENT:
		return new(schema.Scope().SearchPath)
	}
	return nil
}

func (c *Change) parameters(def *catalog.Function, list []*pg.Node) {
	var names []string
	for i, n := range list {
		c.run.Spend(searchWorkPerEntry * (c.entries + i)) // Its type is sought, and its name among those before.
		written := n.GetFunctionParameter()
		p := catalog.Param{Number: i + 1, Name: written.Name, Type: types.Record, Table: c.outputTable(written)}
		if p.Table == 0 {
			if p.Type = c.typeOf(written.ArgType).Base(); p.Type == types.Record {
				fail.Unsupported("a parameter of type record")
			}
		}
		p.Default = c.bindDefault(p.Type, written.Defexpr)
		if p.Name != "" && slices.Contains(names, p.Name) {
			fail.With(invalidDefinition, "parameter name %q used more than once", p.Name)
		}
		names = append(names, p.Name)
		mode := strings.TrimPrefix(written.Mode.String(), "FUNC_PARAM_")
		if mode == "OUT" && def.Procedure {
			fail.Unsupported("an OUT parameter of a procedure")
		}
		if mode != "OUT" && mode != "TABLE" {
			if def.Variadic {
				fail.With(invalidDefinition, "VARIADIC parameter must be the last input parameter")
			}
			if def.Variadic = mode == "VARIADIC"; def.Variadic {
				c.requireVariadic(p.Type)
			}
			if p.Default == "" && len(def.Args) > 0 && def.Args[len(def.Args)-1].Default != "" {
				fail.With(invalidDefinition, "input parameters after one with a default value must also have defaults")
			}
			plan.NewUnit(c.before).Default(p.Default, p.Type, p.Name)
			def.Args = append(def.Args, p)
		}
		if mode == "OUT" || mode == "INOUT" || mode == "TABLE" {
			def.Results, def.Outputs = append(def.Results, catalog.Param{Name: p.Name, Type: p.Type, Table: p.Table, Number: p.Number}), true
			def.ReturnsTable = mode == "TABLE"
		}
	}
	for i := range def.Results {
		if def.Results[i].Table != 0 && (len(def.Results) == 1 || def.Language == "sql") {
			fail.Unsupported("a table's row as the only output, or as one of a function in SQL,")
		}
		if def.Results[i].Name == "" && len(def.Results) > 1 {
			def.Results[i].Name = fmt.Sprint("column", i+1)
		}
	}
}

func (c *Change) requireVariadic(t types.Type) {
	plan.NewUnit(c.before).RequireFormat11("a VARIADIC parameter")
	if !t.IsArray() {
		fail.With(invalidDefinition, "VARIADIC parameter must be an array")
	}
	if t.IsVector() {
		fail.Unsupported("a VARIADIC parameter of type %s", t)
	}
}

// outputTable returns the OID of the table that is the type of a named OUT parameter, or 0.
func (c *Change) outputTable(p *pg.FunctionParameter) uint32 {
	parts := parse.Names(p.ArgType.Names)
	if p.Mode != pg.FunctionParameterMode_FUNC_PARAM_OUT || p.Name == "" || p.ArgType.PctType || len(p.ArgType.ArrayBounds) > 0 {
		return 0
	}
	if _, err := types.Lookup(parts[len(parts)-1], nil, false); err != nil {
		if t := plan.NewUnit(c.before).Find(plan.RelationName(parts)); t != nil {
			return t.OID
		}
	}
	return 0
}

func (c *Change) returnType(def *catalog.Function, written *pg.TypeName) {
	def.Set = written.GetSetof()
	switch parts := parse.Names(written.GetNames()); {
	case def.Outputs:
		c.requireResultOfOutputs(def, written)
	case def.Procedure:
		def.Results = []catalog.Param{{Type: types.Void}}
	case written == nil:
		fail.With(invalidDefinition, "function result type must be specified")
	case parts[len(parts)-1] == "trigger":
		if len(def.Args) > 0 || def.Language == "sql" || def.Set {
			fail.With(invalidDefinition, "a trigger's function must be in PL/pgSQL, and cannot have declared arguments or return a set")
		}
		def.Trigger, def.Results = true, []catalog.Param{{Type: types.Record}}
	case parts[len(parts)-1] == "record":
		fail.Unsupported("a function that returns record")
	case !written.PctType && !isBuiltinType(parts) && plan.NewUnit(c.before).RowType(plan.RelationName(parts)) != nil:
		relation, _ := c.relation(plan.RelationName(parts), anyKind, false)
		def.RowType, def.Results = relation.OID, c.Catalog.ResultsOf(relation.OID)
	default:
		def.Results = []catalog.Param{{Type: c.typeOf(written).Base()}}
	}
	if len(def.Results) == 0 {
		fail.Unsupported("a function that returns no columns")
	}
}

// requireResultOfOutputs refuses a RETURNS that says otherwise than the OUT parameters do.
func (c *Change) requireResultOfOutputs(def *catalog.Function, written *pg.TypeName) {
	if written == nil || def.ReturnsTable {
		return
	}
	want := types.Record
	if len(def.Results) == 1 {
		want = def.Results[0].Type
	}
	if parts := parse.Names(written.Names); parts[len(parts)-1] == "record" != (want == types.Record) || want != types.Record && c.typeOf(written).Base() != want {
		fail.With(invalidDefinition, "function result type must be %s because of OUT parameters", want)
	}
}

// isBuiltinType reports whether a name is one that no table may take over, since pg_catalog is searched first.
func isBuiltinType(parts []string) bool {
	_, err := types.Lookup(parts[0], nil, false)
	return parts[0] == catalog.CatalogSchema || len(parts) == 1 && err == nil
}

func requireCompatible(old, def *catalog.Function) {
	// Views name the columns of a function that has several.
	sameType := func(a, b catalog.Param) bool {
		return a.Type == b.Type && a.Table == b.Table && (a.Name == b.Name || len(old.Results) == 1)
	}
	if old.Set != def.Set || old.Procedure != def.Procedure || !slices.EqualFunc(old.Results, def.Results, sameType) {
		fail.With(invalidDefinition, "cannot change return type of existing function; use DROP FUNCTION first")
	}
	for i, p := range old.Args {
		if p.Name != "" && p.Name != def.Args[i].Name {
			fail.With(invalidDefinition, "cannot change name of input parameter %q; use DROP FUNCTION first", p.Name)
		}
		if p.Default != "" && def.Args[i].Default == "" {
			fail.With(invalidDefinition, "cannot remove parameter defaults from existing function; use DROP FUNCTION first")
		}
	}
}

// function returns the function that a statement names, or an error if there is none.
func (c *Change) function(kind pg.ObjectType, object *pg.ObjectWithArgs) (*catalog.Function, *pgerr.Error) {
	parts := parse.Names(object.Objname)
	name, schema := parts[len(parts)-1], c.before.Qualifier(parts)
	if schema != "" {
		c.schema(schema)
	}
	var args []types.Type
	var shown []string
	for arg := range paced(c, object.Objargs) {
		t := c.typeOf(arg.GetTypeName()).Base()
		args, shown = append(args, t), append(shown, t.String())
	}
	isKind := func(f *catalog.Function) bool {
		return kind == pg.ObjectType_OBJECT_ROUTINE || f.Procedure == (kind == pg.ObjectType_OBJECT_PROCEDURE)
	}
	var found *catalog.Function
	for in := range paced(c, c.before.Path(schema)) {
		for _, f := range c.Catalog.Functions {
			switch {
			case f.Name != name || f.Namespace != in:
			case object.ArgsUnspecified && !isKind(f), !object.ArgsUnspecified && !slices.Equal(f.ArgTypes(), args):
			case found == nil:
				found = f
			case !slices.Equal(f.ArgTypes(), found.ArgTypes()):
				fail.With("42725", "function name %q is not unique", name)
			}
		}
	}
	word := strings.ToLower(objectName(kind))
	if found == nil {
		return nil, pgerr.New("42883", "%s %s(%s) does not exist", word, name, strings.Join(shown, ", "))
	}
	if !isKind(found) {
		fail.With("42809", "%s(%s) is not a %s", name, strings.Join(shown, ", "), word)
	}
	return found, nil
}

func (c *Change) renameFunction(n *pg.RenameStmt) string {
	def := c.ownFunction(n.RenameType, n.Object.GetObjectWithArgs())
	c.requireCreate(def.Namespace)
	c.moveFunction(def, def.Namespace, n.Newname)
	return "ALTER " + objectName(n.RenameType)
}

// dropFunction returns an error only if there is no such function.
func (c *Change) dropFunction(kind pg.ObjectType, object *pg.ObjectWithArgs) *pgerr.Error {
	var def *catalog.Function
	var err *pgerr.Error
	if raised := fail.Try(func() { def, err = c.function(kind, object) }); raised != nil {
		// A function of a schema or a type that does not exist is missing too.
		if err = pgerr.From(raised); err.Code != "3F000" && err.Code != "42704" {
			fail.Raise(raised)
		}
	}
	if err == nil {
		c.requireDrop(def.Object())
		if def.Extension != 0 {
			fail.With("2BP01", "cannot drop function %s because an extension requires it", def.Name)
		}
		c.removeFunction(def)
	}
	return err
}
