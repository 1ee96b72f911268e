package builtin

import (
	"slices"
	"strconv"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	jsonb, text := types.JSONB, types.Text
	texts, _ := types.ArrayOf(text)

	functions.add("to_jsonb", jsonb, func(args []typ) any {
		return func(env Env, v value) (value, error) { return built(types.ToDocument(args[0], v, env.Zone())) }
	}, anyElement).stable()
	for name, build := range map[string]func([]typ) naryCode{"jsonb_build_array": buildArray, "jsonb_build_object": buildObject} {
		bind := func(args []typ) any { return build(args) }
		functions.add(name, jsonb, bind).stable().lax()
		functions.add(name, jsonb, bind, anyType).stable().lax().repeated()
	}
	functions.add("jsonb_agg", jsonb, func(args []typ) any { return collecting(buildArray(args)) }, anyElement).stable().lax()
	functions.add("jsonb_object_agg", jsonb, func(args []typ) any { return collecting(buildObject(args)) }, anyType, anyType).stable().lax()

	operators.add("||", jsonb, mergeDocuments, jsonb, jsonb)
	nameLatest("||", "jsonb_concat")
	operators.add("-", jsonb, func(_ Env, d, key value) (value, error) { return withoutKeys(d.JSON(), []value{key}) }, jsonb, text)
	nameLatest("-", "jsonb_delete")
	operators.add("-", jsonb, func(_ Env, d, keys value) (value, error) { return withoutKeys(d.JSON(), keys.Array()) }, jsonb, texts)
	operators.add("-", jsonb, func(_ Env, d, i value) (value, error) {
		if err := needShape(d, types.JSONArray, "delete by position from"); err != nil {
			return null, err
		}
		return editAtTop(d, []value{types.NewText(strconv.FormatInt(i.Int(), 10))}, nil, false)
	}, jsonb, types.Int4)
	nameLatest("-", "jsonb_delete")
	operators.add("#-", jsonb, func(_ Env, d, path value) (value, error) { return editAtTop(d, path.Array(), nil, false) }, jsonb, texts)
	nameLatest("#-", "jsonb_delete_path")
	functions.addOptional("jsonb_set", jsonb, func(_ Env, args []value) (value, error) {
		return editAtTop(args[0], args[1].Array(), args[2].JSON(), argOr(args, 3, types.NewBool(true)).Bool())
	}, 3, jsonb, texts, jsonb, types.Bool)
	functions.add("jsonb_strip_nulls", jsonb, func(d value) value { return types.NewJSON(stripNulls(d.JSON())) }, jsonb)
}

// built checks a new document's limits.
func built(d *document, err error) (value, error) {
	if err != nil {
		return null, err
	}
	return types.NewJSON(d), d.CheckLimits()
}

// buildArray and buildObject repeat argTypes as far as needed, so they serve aggregates too.
func buildArray(argTypes []typ) naryCode {
	return func(env Env, args []value) (_ value, err error) {
		elems := make([]*document, len(args))
		size := 0
		for i, arg := range args {
			if elems[i], err = types.ToDocument(argTypes[i%len(argTypes)], arg, env.Zone()); err != nil {
				return null, err
			}
			if size += types.NewJSON(elems[i]).Size(); size > types.MaxSize {
				return null, types.ErrTooLarge
			}
		}
		return built(types.ArrayDocument(elems), nil)
	}
}

func buildObject(argTypes []typ) naryCode {
	flat := buildArray(argTypes)
	return withValidKeys(argTypes, func(env Env, args []value) (value, error) {
		pairs, err := flat(env, args)
		if err != nil {
			return null, err
		}
		fields := map[string]*document{}
		for i := 0; i < len(args); i += 2 {
			t, pair := argTypes[i%len(argTypes)], pairs.JSON().Elems[i:]
			key := documentText(pair[0]).Text()
			if args[i].Kind() == types.KindFloat {
				key = types.Format(t, args[i], nil)
			}
			fields[key] = pair[1]
		}
		return built(types.ObjectDocument(fields), nil)
	})
}

// withValidKeys guards a function of alternating keys and values.
func withValidKeys(argTypes []typ, build naryCode) naryCode {
	return func(env Env, args []value) (value, error) {
		if len(args)%2 != 0 {
			return null, pgerr.New(codeBadParameter, "argument list must have even number of elements")
		}
		for i := 0; i < len(args); i += 2 {
			if t := argTypes[i%len(argTypes)]; args[i].IsNull() || t.IsArray() || t == types.JSON || t == types.JSONB {
				return null, pgerr.New(codeBadParameter, "an object's key must not be null, an array or json")
			}
		}
		return build(env, args)
	}
}

func mergeDocuments(_ Env, left, right value) (value, error) {
	a, b := left.JSON(), right.JSON()
	if a.Shape != types.JSONObject || b.Shape != types.JSONObject {
		return built(types.ArrayDocument(slices.Concat(asElements(a), asElements(b))), nil)
	}
	return built(a.Merged(b), nil)
}

func withoutKeys(d *document, keys []value) (value, error) {
	if isScalar(d) {
		return null, badShape(d, "delete from")
	}
	if d.Shape == types.JSONArray {
		return built(types.ArrayDocument(slices.DeleteFunc(slices.Clone(d.Elems), func(elem *document) bool {
			return slices.ContainsFunc(keys, func(key value) bool { return isString(elem, key) })
		})), nil)
	}
	fields := d.Fields()
	for _, key := range keys {
		if !key.IsNull() {
			delete(fields, key.Text())
		}
	}
	return built(types.ObjectDocument(fields), nil)
}

func editAtTop(d value, path []value, replacement *document, create bool) (value, error) {
	if len(path) == 1 && !path[0].IsNull() && replacement != nil {
		if edited, ok := d.ReplaceJSONField(path[0].Text(), replacement); ok {
			return edited, nil
		}
	}
	switch {
	case isScalar(d.JSON()):
		return null, badShape(d.JSON(), "follow a path in")
	case len(path) == 0 || len(d.JSON().Elems) == 0 && !create:
		return d, nil
	}
	return built(edit(d.JSON(), path, replacement, create))
}

// edit returns d with replacement at the end of path, or with nothing there if that is nil. create
// lets the last step be missing.
func edit(d *document, path []value, replacement *document, create bool) (*document, error) {
	switch {
	case len(path) == 0:
		return replacement, nil
	case path[0].IsNull():
		return nil, pgerr.New(codeNullArgument, "a path element is null")
	case isScalar(d):
		return d, nil
	}
	step, adds := path[0].Text(), create && len(path) == 1
	if d.Shape == types.JSONObject {
		if d.Field(step) == nil && !adds {
			return d, nil
		}
		child, err := edit(d.Field(step), path[1:], replacement, create)
		return d.With(step, child), err
	}

	subscript, err := strconv.ParseInt(step, 10, 32)
	if err != nil {
		return nil, pgerr.New("22P02", "a path element is not an integer: %q", step)
	}
	elems := slices.Clone(d.Elems)
	if i, exists := position(elems, subscript); exists {
		if elems[i], err = edit(elems[i], path[1:], replacement, create); elems[i] == nil {
			elems = slices.Delete(elems, i, i+1)
		}
	} else if adds {
		elems = slices.Insert(elems, min(max(i, 0), len(elems)), replacement)
	}
	return types.ArrayDocument(elems), err
}

func stripNulls(d *document) *document {
	if isScalar(d) {
		return d
	}
	if d.Shape == types.JSONArray {
		elems := make([]*document, len(d.Elems))
		for i, elem := range d.Elems {
			elems[i] = stripNulls(elem)
		}
		return types.ArrayDocument(elems)
	}
	fields := map[string]*document{}
	for i, elem := range d.Elems {
		if elem.Shape != types.JSONNull {
			fields[d.Keys[i]] = stripNulls(elem)
		}
	}
	return types.ObjectDocument(fields)
}
