package builtin

import (
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

// These make an object from lists of keys and values.

func init() {
	texts, _ := types.ArrayOf(types.Text)
	ofText := []typ{types.Text}
	for t, build := range map[typ]naryCode{types.JSON: jsonText(ofText, "{", "}", " : ", ", "), types.JSONB: buildObject(ofText)} {
		functions.addOptional(t.Name()+"_object", t, func(_ Env, args []value) (value, error) {
			pairs, err := alternating(args)
			if err != nil {
				return null, err
			}
			return build(zoneless{}, pairs)
		}, 1, texts, texts)
	}
	functions.add("json_object_agg", types.JSON, func(args []typ) any {
		return collecting(withValidKeys(args, jsonText(args, "{ ", " }", " : ", ", ")))
	}, anyType, anyType).stable().lax()
}

// zoneless is the Env of a builder that is given only texts. An immutable function has none of its own to pass on.
type zoneless struct{ Env }

func (zoneless) Zone() *time.Location { return nil }

// alternating returns keys and values in turns, from one array that has them so, or from an array of each.
func alternating(arrays []value) (pairs []value, err error) {
	first := arrays[0].Array()
	if len(first) != len(arrays[len(arrays)-1].Array()) || len(first)*len(arrays)%2 != 0 {
		return nil, pgerr.New("2202E", "an object needs as many values as keys")
	}
	for i := range first {
		for _, array := range arrays {
			if array.Array()[i].IsNull() && len(pairs)%2 == 0 {
				return nil, pgerr.New(codeNullArgument, "null value not allowed for object key")
			}
			pairs = append(pairs, array.Array()[i])
		}
	}
	return pairs, nil
}
