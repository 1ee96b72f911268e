package builtin

import (
	"strings"

	"tidewater/internal/sql/types"
)

// json is text that keeps its order and its repeated keys. This file builds it.

func init() {
	for name, t := range map[string]typ{"to_json": anyElement, "row_to_json": types.Record, "array_to_json": anyArray} {
		functions.add(name, types.JSON, func(args []typ) any { return jsonText(args, "", "", "", "") }, t).stable()
		if t != anyElement {
			functions.add(name, types.JSON, jsonInLines, t, types.Bool).stable()
		}
	}
	for name, bind := range map[string]func([]typ) any{
		"json_build_array":  func(args []typ) any { return jsonText(args, "[", "]", ", ", ", ") },
		"json_build_object": func(args []typ) any { return withValidKeys(args, jsonText(args, "{", "}", " : ", ", ")) },
	} {
		functions.add(name, types.JSON, bind).stable().lax()
		functions.add(name, types.JSON, bind, anyType).stable().lax().repeated()
	}
	functions.add("json_agg", types.JSON, func(args []typ) any {
		separator := ", "
		if args[0].IsRow() || args[0].IsArray() {
			separator = ", \n "
		}
		return collecting(jsonText(args, "[", "]", separator, separator))
	}, anyElement).stable().lax()
}

// jsonText joins its arguments as JSON, with a separator for after the odd ones and one for after the even.
func jsonText(argTypes []typ, opening, closing string, separators ...string) naryCode {
	return func(env Env, args []value) (value, error) {
		text := []byte(opening)
		for i, arg := range args {
			if i > 0 {
				text = append(text, separators[(i-1)%2]...)
			}
			piece := appendJSON(nil, argTypes[i%len(argTypes)], arg, env, ",")
			if isKey := strings.HasPrefix(opening, "{") && i%2 == 0; isKey && piece[0] != '"' {
				piece = types.AppendJSONString(nil, string(piece))
			}
			text = append(text, piece...)
			if err := checkLen(len(text)); err != nil {
				return null, err
			}
		}
		return types.NewText(string(text) + closing), nil
	}
}

// jsonInLines gives each member of an array or a row a line of its own, if the second argument is true.
func jsonInLines(args []typ) any {
	return func(env Env, v, pretty value) (value, error) {
		separator := ","
		if pretty.Bool() {
			separator = ",\n "
		}
		text := appendJSON(nil, args[0], v, env, separator)
		return types.NewText(string(text)), checkLen(len(text))
	}
}

// appendJSON puts the separator between the outermost members.
func appendJSON(dst []byte, t typ, v value, env Env, separator string) []byte {
	switch {
	case v.IsNull():
		return append(dst, "null"...)
	case t.IsArray():
		dst = append(dst, '[')
		for i, elem := range v.Array() {
			if i > 0 {
				dst = append(dst, separator...)
			}
			if dst = appendJSON(dst, t.Elem(), elem, env, ","); checkLen(len(dst)) != nil {
				break // The caller refuses it.
			}
		}
		return append(dst, ']')
	case t.IsRow():
		dst = append(dst, '{')
		for i, field := range v.Row().Fields {
			if i > 0 {
				dst = append(dst, separator...)
			}
			dst = appendJSON(append(types.AppendJSONString(dst, field.Name), ':'), field.Type, v.Row().Values[i], env, ",")
		}
		return append(dst, '}')
	case t == types.JSON:
		return append(dst, v.Text()...)
	}
	d, _ := types.ToDocument(t, v, env.Zone()) // only a json can fail
	if d.Shape == types.JSONNumber {
		return types.AppendText(dst, t, v, nil)
	}
	return d.AppendText(dst)
}
