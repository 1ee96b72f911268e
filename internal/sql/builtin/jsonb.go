package builtin

import (
	"slices"
	"strconv"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

type document = types.Document

func init() {
	jsonb, text := types.JSONB, types.Text
	texts, _ := types.ArrayOf(text)

	for _, form := range []struct {
		arrow, suffix string
		result        typ
		convert       func(*document) value
	}{{">", "", jsonb, documentValue}, {">>", "_text", text, documentText}} {
		convert := form.convert
		operators.add("-"+form.arrow, form.result, func(d, key value) value { return convert(d.JSONField(key.Text())) }, jsonb, text)
		operators.add("-"+form.arrow, form.result, func(d, i value) value { return convert(elementAt(d.JSON(), i.Int())) }, jsonb, types.Int4)
		operators.add("#"+form.arrow, form.result, func(d, path value) value { return convert(follow(d.JSON(), path.Array())) }, jsonb, texts)
		functions.add("jsonb_extract_path"+form.suffix, form.result, func(_ Env, args []value) (value, error) {
			return convert(follow(args[0].JSON(), args[1:])), nil
		}, jsonb, text).repeated()
		functions.add("jsonb_array_elements"+form.suffix, form.result, func(_ Env, args []value, emit func(value) error) error {
			if err := needShape(args[0], types.JSONArray, "extract elements from"); err != nil {
				return err
			}
			return emitAll(args[0].JSON().Elems, convert, emit)
		}, jsonb).Fields = []Field{{"value", form.result}}
		functions.add("jsonb_each"+form.suffix, text, func(_ Env, args []value, emit func(value) error) error {
			if err := needShape(args[0], types.JSONObject, "list the fields of"); err != nil {
				return err
			}
			d := args[0].JSON()
			return emitAll(d.Keys, func(key string) value { return types.NewArray([]value{types.NewText(key), convert(d.Field(key))}) }, emit)
		}, jsonb).Fields = []Field{{"key", text}, {"value", form.result}}
	}
	operators.addAbsent("@? @@", jsonb, text)

	operators.add("@>", types.Bool, func(a, b value) value { return types.NewBool(containsAtTop(a.JSON(), b.JSON())) }, jsonb, jsonb)
	operators.add("<@", types.Bool, func(a, b value) value { return types.NewBool(containsAtTop(b.JSON(), a.JSON())) }, jsonb, jsonb)
	operators.add("?", types.Bool, func(d, key value) value { return types.NewBool(hasKey(d.JSON(), key)) }, jsonb, text)
	for name, sought := range map[string]bool{"?|": true, "?&": false} {
		operators.add(name, types.Bool, func(d, keys value) value {
			found := slices.ContainsFunc(keys.Array(), func(key value) bool { return !key.IsNull() && hasKey(d.JSON(), key) == sought })
			return types.NewBool(found == sought)
		}, jsonb, texts)
	}
	// JDBC's users call these, since it takes a question mark for a parameter.
	for name, operator := range map[string]string{"jsonb_exists": "?", "jsonb_exists_any": "?|", "jsonb_exists_all": "?&", "jsonb_contains": "@>", "jsonb_contained": "<@"} {
		nameLatest(operator, name)
	}

	functions.add("jsonb_typeof", text, func(d value) value { return types.NewText(d.JSON().Shape.String()) }, jsonb)
	functions.add("jsonb_array_length", types.Int4, func(_ Env, d value) (value, error) {
		return newInt(len(d.JSON().Elems)), needShape(d, types.JSONArray, "get array length of")
	}, jsonb)
	functions.add("jsonb_object_keys", text, func(_ Env, args []value, emit func(value) error) error {
		if err := needShape(args[0], types.JSONObject, "call jsonb_object_keys on"); err != nil {
			return err
		}
		return emitAll(args[0].JSON().Keys, types.NewText, emit)
	}, jsonb)
}

func needShape(d value, shape types.Shape, action string) error {
	if d.JSON().Shape != shape {
		return badShape(d.JSON(), action)
	}
	return nil
}

func badShape(d *document, action string) error {
	return pgerr.New(codeBadParameter, "cannot %s a jsonb %s", action, d.Shape)
}

func isScalar(d *document) bool { return d.Shape < types.JSONArray }

// documentValue turns a missing part into NULL.
func documentValue(d *document) value {
	if d == nil {
		return null
	}
	return types.NewJSON(d)
}

func documentText(d *document) value {
	switch {
	case d == nil:
		return null
	case d.Shape == types.JSONString || d.Shape == types.JSONNull:
		return d.Scalar
	}
	return types.NewText(string(d.AppendText(nil)))
}

// asElements returns an array's elements, or anything else as the only element.
func asElements(d *document) []*document {
	if d.Shape == types.JSONArray {
		return d.Elems
	}
	return []*document{d}
}

// position resolves a subscript, which counts from the end if it is negative.
func position(elems []*document, i int64) (int, bool) {
	if i < 0 {
		i += int64(len(elems))
	}
	return int(i), i >= 0 && i < int64(len(elems))
}

func elementAt(d *document, subscript int64) *document {
	elems := asElements(d)
	if i, ok := position(elems, subscript); ok && d.Shape != types.JSONObject {
		return elems[i]
	}
	return nil
}

func follow(d *document, path []value) *document {
	for _, step := range path {
		if d == nil || step.IsNull() {
			return nil
		}
		if i, err := strconv.ParseInt(step.Text(), 10, 32); err == nil && d.Shape == types.JSONArray {
			d = elementAt(d, i)
		} else {
			d = d.Field(step.Text())
		}
	}
	return d
}

func isString(d *document, s value) bool { return d.Shape == types.JSONString && same(s)(d.Scalar) }

func hasKey(d *document, key value) bool {
	return d.Field(key.Text()) != nil || slices.ContainsFunc(asElements(d), func(elem *document) bool { return isString(elem, key) })
}

// containsAtTop adds the rule that a top-level array contains its scalars.
func containsAtTop(a, b *document) bool {
	if a.Shape == types.JSONArray && isScalar(b) {
		b = types.ArrayDocument(asElements(b))
	}
	return contains(a, b)
}

func contains(a, b *document) bool {
	if a.Shape != b.Shape || !same(a.Scalar)(b.Scalar) {
		return false
	}
	for i, wanted := range b.Elems {
		candidates := a.Elems
		if a.Shape == types.JSONObject {
			candidates = []*document{a.Field(b.Keys[i])}
		}
		if !slices.ContainsFunc(candidates, func(elem *document) bool { return elem != nil && contains(elem, wanted) }) {
			return false
		}
	}
	return true
}
