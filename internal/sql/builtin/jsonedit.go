package builtin

import (
	"bytes"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// These give a document with some change to its members or its layout.

func init() {
	jsonb, text := types.JSONB, types.Text
	texts, _ := types.ArrayOf(text)
	functions.addOptional("jsonb_insert", jsonb, insertMember, 3, jsonb, texts, jsonb, types.Bool)
	for args := []typ{jsonb, texts, jsonb, types.Bool, text}; len(args) >= 3; args = args[:len(args)-1] {
		functions.add("jsonb_set_lax", jsonb, setLax, args...).lax()
	}
	functions.add("jsonb_pretty", text, func(_ Env, d value) (value, error) {
		out := appendIndented(nil, d.JSON(), 0)
		return types.NewText(string(out)), checkLen(len(out))
	}, jsonb)
	functions.add("json_strip_nulls", types.JSON, func(d value) value { return types.NewText(withoutNullMembers(d.Text())) }, types.JSON)
}

func insertMember(_ Env, args []value) (value, error) {
	d, path, member := args[0], args[1].Array(), args[2].JSON()
	// Unless the path leads to something, inserting is setting.
	set, err := editAtTop(d, path, member, true)
	if err != nil || len(path) == 0 || follow(d.JSON(), path) == nil {
		return set, err
	}
	path, last := path[:len(path)-1], path[len(path)-1].Text()
	parent := follow(d.JSON(), path)
	if parent.Shape == types.JSONObject {
		return null, pgerr.New(codeBadParameter, "cannot replace existing key; use jsonb_set")
	}
	subscript, _ := strconv.ParseInt(last, 10, 32)
	i, _ := position(parent.Elems, subscript)
	if after := argOr(args, 3, null).Bool(); after {
		i++
	}
	return built(edit(d.JSON(), path, types.ArrayDocument(slices.Insert(slices.Clone(parent.Elems), i, member)), false))
}

func setLax(_ Env, args []value) (value, error) {
	d, path, member := args[0], args[1], args[2]
	create, treatment := argOr(args, 3, types.NewBool(true)), argOr(args, 4, types.NewText("use_json_null"))
	switch {
	case d.IsNull() || path.IsNull() || create.IsNull():
		return null, nil
	case !member.IsNull() && !treatment.IsNull():
		return editAtTop(d, path.Array(), member.JSON(), create.Bool())
	}
	switch treatment.Text() {
	case "use_json_null":
		return editAtTop(d, path.Array(), new(document), create.Bool())
	case "delete_key":
		return editAtTop(d, path.Array(), nil, false)
	case "return_target":
		return d, nil
	case "raise_exception":
		return null, pgerr.New(codeNullArgument, "JSON value must not be null")
	}
	return null, pgerr.New(codeBadParameter, `null_value_treatment must be "delete_key", "return_target", "use_json_null", or "raise_exception"`)
}

// appendIndented stops once the text is too long, which the caller must then refuse.
func appendIndented(dst []byte, d *document, depth int) []byte {
	if isScalar(d) {
		return d.AppendText(dst)
	}
	newLine := func(depth int) { dst = append(append(dst, '\n'), strings.Repeat("    ", depth)...) }
	brackets := "[]"
	if d.Shape == types.JSONObject {
		brackets = "{}"
	}
	dst = append(dst, brackets[0])
	for i := 0; i < len(d.Elems) && len(dst) <= types.MaxLen; i++ {
		if i > 0 {
			dst = append(dst, ',')
		}
		if newLine(depth + 1); d.Shape == types.JSONObject {
			dst = append(types.AppendJSONString(dst, d.Keys[i]), ": "...)
		}
		dst = appendIndented(dst, d.Elems[i], depth+1)
	}
	newLine(depth)
	return append(dst, brackets[1])
}

// withoutNullMembers takes valid JSON. As in PostgreSQL, it also drops the spaces and respells the strings.
func withoutNullMembers(text string) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, []byte(text))
	var out []byte
	for rest := compact.String(); rest != ""; {
		if rest[0] != '"' {
			out, rest = append(out, rest[0]), rest[1:]
			continue
		}
		end := 1
		for ; rest[end] != '"'; end++ {
			if rest[end] == '\\' {
				end++
			}
		}
		quoted, isNull := rest[:end+1], false
		switch rest, isNull = strings.CutPrefix(rest[end+1:], ":null"); {
		case !isNull:
			out = types.AppendJSONString(out, pieceText(quoted).Text())
		case rest[0] == ',':
			rest = rest[1:]
		default:
			out = bytes.TrimSuffix(out, []byte(","))
		}
	}
	return string(out)
}
