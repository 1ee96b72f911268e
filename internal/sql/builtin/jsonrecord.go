package builtin

import (
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// MemberTexts returns a function that finds some fields in an object of json or jsonb. Its result has a member for each
// field: NULL if the object lacks the key, and otherwise an array of one value, which is of the type that MemberType gives.
func MemberTexts(document typ, fields []Field) *Func {
	f := &Func{Name: document.Name() + "_to_record", Args: []typ{document}, Result: types.Text, Strict: true, Volatility: Stable}
	f.Work = func(args []value) int { return (64+len(fields)/4)*args[0].Size() + TickWork*len(fields) }
	f.setCode(func(_ Env, object value) (value, error) {
		pieceOf, err := membersOf(document, object)
		members := make([]value, len(fields))
		for i := 0; err == nil && i < len(fields); i++ {
			if piece := pieceOf(fields[i].Name); piece != "" {
				var text value
				text, err = memberText(piece, fields[i])
				members[i] = types.NewArray([]value{text})
			}
		}
		return types.NewArray(members), err
	})
	return f
}

// MemberType returns text, or an array of it for an array.
func MemberType(field typ) typ {
	if texts, _ := types.ArrayOf(types.Text); field.IsArray() {
		return texts
	}
	return types.Text
}

// membersOf returns what gives the JSON text of an object's member, or "".
func membersOf(t typ, object value) (func(key string) string, error) {
	if t == types.JSON {
		p := piecesOf(object.Text())
		return p.field, p.need('{')
	}
	return func(key string) string {
		if member := object.JSON().Field(key); member != nil {
			return string(member.AppendText(nil))
		}
		return ""
	}, needShape(object, types.JSONObject, "make a record of")
}

func memberText(piece string, field Field) (_ value, err error) {
	switch t := field.Type; {
	case piece == "null":
		return null, nil
	case t == types.JSON || t == types.JSONB:
		return pieceValue(piece), nil
	case !t.IsArray():
		return pieceText(piece), nil
	case piece[0] == '"':
		return types.ParseText(MemberType(t), pieceText(piece).Text(), nil)
	case piece[0] != '[':
		return null, pgerr.New("22P02", "expected JSON array as the value of key %q", field.Name)
	}
	inner := piecesOf(piece).values
	elems := make([]value, len(inner))
	for i := 0; err == nil && i < len(inner); i++ {
		if inner[0][0] == '[' {
			return null, pgerr.New(pgerr.NotSupported, "a multidimensional array is not supported")
		}
		elems[i], err = memberText(inner[i], Field{field.Name, field.Type.Elem()})
	}
	return types.NewArray(elems), err
}
