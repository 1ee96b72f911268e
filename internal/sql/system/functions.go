package system

import (
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

type arguments []types.Value

func (a arguments) oid(i int) uint32 { return uint32(a[i].Int()) }

// lookup defines a function of pg_catalog that consults the catalog. It is Local, as the system's views are.
func lookup(name string, result types.Type, value func(r reader, args arguments) any, args ...types.Type) plan.Native {
	n := scalar(name, result, nil, args...)
	n.ReadsCatalog, n.Local = true, true
	n.Run = func(s *plan.Schema, f *exec.Frame) { f.Slots[len(args)] = valueOf(value(readerOf(s, f), f.Slots)) }
	return n
}

// optional gives a function's last arguments defaults.
func optional(n plan.Native, defaults ...string) plan.Native {
	for i, text := range defaults {
		n.Args[len(n.Args)-len(defaults)+i].Default = text
	}
	return n
}

func always(v any) func(reader, arguments) any { return func(reader, arguments) any { return v } }

// ofRelation, and its like, give NULL if the first argument is no such thing's OID.
func ofRelation(value func(r reader, rel *relation, args arguments) any) func(reader, arguments) any {
	return func(r reader, args arguments) any {
		if rel := r.relation[args.oid(0)]; rel != nil {
			return value(r, rel, args)
		}
		return nil
	}
}

func ofFunction(value func(r reader, f *catalog.Function) any) func(reader, arguments) any {
	return func(r reader, args arguments) any {
		if f := r.function[args.oid(0)]; f != nil {
			return value(r, f)
		}
		return nil
	}
}

func describingFunctions() []plan.Native {
	oid, text, flag := types.OID, types.Text, types.Bool
	all := []plan.Native{
		lookup("pg_get_userbyid", types.Name, userByID, oid),
		optional(lookup("pg_get_indexdef", text, ofRelation(indexText), oid, types.Int4, flag), "0", "false"),
		optional(lookup("pg_get_constraintdef", text, constraintText, oid, flag), "false"),
		optional(lookup("pg_get_triggerdef", text, triggerText, oid, flag), "false"),
		optional(lookup("pg_get_viewdef", text, ofRelation(viewText), oid, flag), "false"),
		lookup("pg_get_viewdef", text, ofRelation(viewText), oid, types.Int4),
		optional(lookup("pg_get_viewdef", text, func(r reader, args arguments) any { return viewText(r, r.relationArgument(args[0]), nil) }, text, flag), "false"),
		optional(lookup("pg_get_expr", text, func(r reader, args arguments) any {
			return r.treeText(args[0].Text(), r.relation[args.oid(1)], args[2].Bool())
		}, types.NodeTree, oid, flag), "false"),
		lookup("pg_get_functiondef", text, ofFunction(func(r reader, f *catalog.Function) any { return r.functionDefinition(f) }), oid),
		lookup("pg_get_function_sqlbody", text, ofFunction(func(_ reader, f *catalog.Function) any {
			if !f.Bound {
				return nil
			}
			return standardBody(f)
		}), oid),
		lookup("pg_get_function_arguments", text, ofFunction(func(r reader, f *catalog.Function) any { return r.parameterList(f, true) }), oid),
		lookup("pg_get_function_identity_arguments", text, ofFunction(func(r reader, f *catalog.Function) any { return r.parameterList(f, false) }), oid),
		lookup("pg_get_function_result", text, ofFunction(func(r reader, f *catalog.Function) any {
			return choose[any](f.Procedure, nil, r.functionResult(f))
		}), oid),
		lookup("oidvectortypes", text, func(r reader, args arguments) any {
			return strings.Join(each(args[0].Array(), func(v types.Value) string { return r.typeName(types.Type{OID: uint32(v.Int())}) }), ", ")
		}, types.OIDVector),

		lookup("pg_describe_object", text, describeObject, oid, oid, types.Int4),
		lookup("pg_table_is_visible", flag, ofRelation(func(r reader, rel *relation, _ arguments) any {
			if rel.kind == compositeKind {
				return r.schema.SeesEnum(r.catalog.EnumByOID(rel.oid))
			}
			return r.schema.Sees(rel.Namespace, rel.name)
		}), oid),
		lookup("row_security_active", flag, ofRelation(func(r reader, rel *relation, _ arguments) any { return r.isRestricted(rel) }), oid),
		lookup("row_security_active", flag, func(r reader, args arguments) any { return r.isRestricted(r.relationNamed(args[0].Text())) }, text),
		lookup("pg_function_is_visible", flag, func(r reader, args arguments) any {
			return r.function[args.oid(0)] == nil || r.schema.SeesFunction(r.function[args.oid(0)])
		}, oid),
		lookup("pg_type_is_visible", flag, typeIsVisible, oid),
		lookup("pg_my_temp_schema", oid, tempSchemaOID),
		lookup("pg_is_other_temp_schema", flag, func(r reader, args arguments) any {
			s := r.schemaByOID(args.oid(0))
			return s != nil && r.isOthers(r.schema.Namespace(s.Name))
		}, oid),

		optional(lookup("obj_description", text, objectComment, oid, types.Name), "''"),
		lookup("shobj_description", text, objectComment, oid, types.Name),
		lookup("col_description", text, ofRelation(func(_ reader, rel *relation, args arguments) any {
			if i := args[1].Int(); i >= 1 && i <= int64(len(rel.columns)) {
				return orNull(rel.columns[i-1].Comment)
			}
			return nil
		}), oid, types.Int4),

		lookup("pg_relation_is_updatable", types.Int4, ofRelation(func(_ reader, rel *relation, _ arguments) any {
			return choose(rel.updatable(), int(catalog.OnInsert|catalog.OnDelete|catalog.OnUpdate), 0)
		}), types.Regclass, flag),
		lookup("pg_column_is_updatable", flag, ofRelation(func(_ reader, rel *relation, _ arguments) any { return rel.updatable() }), types.Regclass, types.Int2, flag),
		lookup("pg_index_column_has_property", flag, ofRelation(indexProperty), types.Regclass, types.Int4, text),
		availableExtensions(),
		lookup("pg_tablespace_location", text, always(""), oid),
		lookup("pg_encoding_to_char", types.Name, func(_ reader, args arguments) any { return choose(args[0].Int() == utf8Encoding, "UTF8", "") }, types.Int4),
		lookup("pg_char_to_encoding", types.Int4, func(_ reader, args arguments) any {
			return choose(strings.EqualFold(strings.ReplaceAll(args[0].Text(), "-", ""), "utf8"), utf8Encoding, -1)
		}, types.Name),
		lookup("pg_size_pretty", text, prettySize, types.Int8),
		scalar("pg_size_pretty", text, func(*exec.Frame) types.Value {
			fail.Unsupported("pg_size_pretty of a numeric (cast it to bigint)")
			return types.Null
		}, types.Numeric),
		optionsToTable(),
	}
	// These describe kinds of things of which there are none.
	for _, name := range []string{"pg_get_statisticsobjdef", "pg_get_statisticsobjdef_columns", "pg_get_ruledef"} {
		all = append(all, optional(lookup(name, text, always(nil), oid, flag), "false"))
	}
	for _, kind := range []string{"collation", "conversion", "operator", "opclass", "opfamily", "statistics_obj", "ts_config", "ts_dict", "ts_parser", "ts_template"} {
		all = append(all, lookup("pg_"+kind+"_is_visible", flag, always(true), oid))
	}
	all = append(all, lookup("pg_stat_get_dead_tuples", types.Int8, always(nil), oid),
		lookup("pg_tablespace_size", types.Int8, always(nil), oid), lookup("pg_tablespace_size", types.Int8, always(nil), types.Name))
	all = append(all, partitionFunctions()...)
	return append(all, standardFunctions()...)
}

// rowsOf defines a function that returns a set.
func rowsOf(name string, fill func(r reader, args arguments), args []types.Type, columns ...catalog.Param) plan.Native {
	n := lookup(name, types.Void, nil, args...)
	n.Set, n.Results = true, columns
	n.Run = func(s *plan.Schema, f *exec.Frame) { fill(readerOf(s, f), f.Slots) }
	return n
}

func optionsToTable() plan.Native {
	return rowsOf("pg_options_to_table", func(r reader, args arguments) {
		for _, option := range args[0].Array() {
			name, value, given := strings.Cut(option.Text(), "=")
			r.frame.Return(valueOf(name), valueOf(choose[any](given, value, nil)))
		}
	}, []types.Type{fail.Must(types.ArrayOf(types.Text))}, param("option_name", types.Text), param("option_value", types.Text))
}

// standardFunctions are the helpers of information_schema, which tools call too.
func standardFunctions() (all []plan.Native) {
	for name, column := range map[string]string{
		"_pg_char_max_length": "character_maximum_length", "_pg_char_octet_length": "character_octet_length", "_pg_numeric_precision": "numeric_precision",
		"_pg_numeric_precision_radix": "numeric_precision_radix", "_pg_numeric_scale": "numeric_scale", "_pg_datetime_precision": "datetime_precision",
	} {
		n := lookup(name, types.Int4, func(_ reader, args arguments) any {
			return standardSizes(types.WithTypmod(args.oid(0), args[1].Int()))[column]
		}, types.OID, types.Int4)
		all = append(all, n)
	}
	// These look through a domain, of which there are none, from rows of pg_attribute and pg_type.
	all = append(all,
		lookup("_pg_truetypid", types.OID, fieldNamed("atttypid"), types.Record, types.Record),
		lookup("_pg_truetypmod", types.Int4, fieldNamed("atttypmod"), types.Record, types.Record))
	for i := range all {
		all[i].Name = strings.Replace(all[i].Name, catalog.CatalogSchema, catalog.InformationSchema, 1)
	}
	return all
}

func fieldNamed(name string) func(reader, arguments) any {
	return func(_ reader, args arguments) any {
		row := args[0].Row()
		i := slices.IndexFunc(row.Fields, func(f types.Field) bool { return f.Name == name && f.Type.Kind() == types.KindInt })
		if i < 0 {
			fail.With("42846", "cannot cast the record to pg_attribute")
		}
		return row.Values[i]
	}
}

func userByID(r reader, args arguments) any {
	if role := r.roleByOID(args.oid(0)); role != nil {
		return role.Name
	}
	return "unknown (OID=" + strconv.FormatInt(args[0].Int(), 10) + ")"
}

func (db *inventory) roleByOID(oid uint32) *catalog.Role {
	return catalog.Find(db.roles(), func(r *catalog.Role) bool { return r.OID == oid })
}

func (db *inventory) schemaByOID(oid uint32) *catalog.Schema {
	return catalog.Find(db.schemas(), func(s *catalog.Schema) bool { return s.OID == oid })
}

func tempSchemaOID(r reader, _ arguments) any {
	if s := r.database.Schema(r.schema.Scope().Temp); s != nil {
		return s.OID
	}
	return 0
}

// isOthers reports whether a schema is another connection's temporary one.
func (r reader) isOthers(in catalog.Namespace) bool {
	return in.Temporary() && in.Schema != r.schema.Scope().Temp
}

func indexText(r reader, x *relation, args arguments) any {
	switch column := int(args[1].Int()); {
	case x.index == nil:
		return nil
	case column == 0:
		return r.indexDefinition(x, args[2].Bool())
	case column < 0 || column > len(x.columns):
		return ""
	default:
		return r.indexColumn(x, column-1, args[2].Bool())
	}
}

func indexProperty(_ reader, x *relation, args arguments) any {
	i := int(args[1].Int()) - 1
	if x.index == nil || i < 0 || i >= len(x.index.Columns) {
		return nil
	}
	order, ordered := x.index.Columns[i].Order, x.index.AccessMethod() == "btree"
	has, known := map[string]bool{
		"asc": !order.Descending, "desc": order.Descending, "nulls_first": order.NullsFirst, "nulls_last": !order.NullsFirst,
		"orderable": true, "returnable": true, "search_array": true, "search_nulls": true, "distance_orderable": false,
	}[strings.ToLower(args[2].Text())]
	return choose[any](known, has && ordered, nil)
}

func availableExtensions() plan.Native {
	return rowsOf("pg_available_extensions", func(r reader, _ arguments) {
		availableRows(r, func(e row) { r.frame.Return(valueOf(e["name"]), valueOf(e["default_version"]), valueOf(e["comment"])) })
	}, nil, param("name", types.Name), param("default_version", types.Text), param("comment", types.Text))
}

func constraintText(r reader, args arguments) any {
	if k := r.constraint[args.oid(0)]; k != nil {
		return r.constraintDefinition(k, args[1].Bool())
	}
	return r.domainCheckText(args.oid(0), args[1].Bool())
}

func (db *inventory) trigger(oid uint32) (*catalog.Table, *catalog.Trigger) {
	for _, rel := range db.ofKind(tableKind) {
		if g := catalog.Find(rel.table.Triggers, func(g *catalog.Trigger) bool { return g.OID == oid }); g != nil {
			return rel.table, g
		}
	}
	return nil, nil
}

func triggerText(r reader, args arguments) any {
	if t, g := r.trigger(args.oid(0)); g != nil {
		return r.triggerDefinition(t, g, args[1].Bool())
	}
	return nil
}

func viewText(_ reader, rel *relation, _ arguments) any {
	if rel.view == nil {
		return nil
	}
	return viewDefinition(rel)
}

func typeIsVisible(r reader, args arguments) any {
	t := types.Type{OID: args.oid(0)}
	if e := r.catalog.EnumOf(t); e != nil {
		return r.schema.SeesEnum(e)
	}
	o, found := r.catalog.DefinerOf(t)
	return !found || r.schema.Sees(*o.In, o.Name)
}

// objectComment takes the name of the object's catalog, or "" for any.
func objectComment(r reader, args arguments) any {
	byOID := plan.Memo(r.schema, "comments", func() map[uint32][]comment {
		index := map[uint32][]comment{}
		for _, c := range slices.Concat(r.comments(), r.sharedComments()) {
			if c.column == 0 {
				index[c.oid] = append(index[c.oid], c)
			}
		}
		return index
	})
	for _, c := range byOID[args.oid(0)] {
		if name := args[1].Text(); name == "" || name == choose(c.class == pgAuthid, "pg_authid", r.catalogName(c.class)) {
			return c.text
		}
	}
	return nil
}

func (db *inventory) catalogName(oid uint32) string {
	if rel := db.relation[oid]; rel != nil {
		return rel.name
	}
	return ""
}

// prettySize uses the first unit that needs no more than 10,239 of itself, as PostgreSQL does.
func prettySize(_ reader, args arguments) any {
	size := args[0].Int()
	if -10240 < size && size < 10240 {
		return strconv.FormatInt(size, 10) + " bytes"
	}
	halves, units := size/512, []string{"kB", "MB", "GB", "TB", "PB"}
	for len(units) > 1 && max(halves, -halves) >= 2*10240-1 {
		halves, units = halves/1024, units[1:]
	}
	return strconv.FormatInt(halves-halves/2, 10) + " " + units[0]
}
