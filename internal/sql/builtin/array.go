package builtin

import (
	"slices"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	list, item, n, text := anyCompatibleArray, anyCompatible, types.Int4, types.Text
	texts, _ := types.ArrayOf(text)

	add := func(_ Env, array, elem value) (value, error) {
		return concatenate(elementsOf(array), []value{elem}, array)
	}
	prepend := func(_ Env, elem, array value) (value, error) {
		return concatenate([]value{elem}, elementsOf(array), array)
	}
	cat := func(_ Env, a, b value) (value, error) {
		if len(elementsOf(a)) == 0 && !b.IsNull() {
			return b, nil
		} else if a.IsNull() {
			return null, nil
		}
		return concatenate(elementsOf(a), elementsOf(b), a)
	}
	operators.add("||", list, add, list, item).lax()
	operators.add("||", list, prepend, item, list).lax()
	operators.add("||", list, cat, list, list).lax()
	functions.add("array_append", list, add, list, item).lax()
	functions.add("array_prepend", list, prepend, item, list).lax()
	functions.add("array_cat", list, cat, list, list).lax()
	functions.add("array_remove", list, func(array, elem value) value {
		if array.IsNull() {
			return null
		}
		return types.NewArray(slices.DeleteFunc(slices.Clone(array.Array()), same(elem))).NumberedLike(array)
	}, list, item).lax()
	functions.add("array_replace", list, arrayReplace, list, item, item).lax().ofFormat11()
	functions.add("array_position", n, func(args []typ) any {
		return func(array, elem value) value {
			if i := slices.IndexFunc(elementsOf(array), same(elem)); i >= 0 {
				return newInt(i + LowerBound(args[0], array))
			}
			return null
		}
	}, list, item).lax()
	functions.addAbsent("array_position", list, item, n)
	numbers, _ := types.ArrayOf(n)
	functions.add("array_fill", anyArray, arrayFill, anyElement, numbers).lax()
	functions.addAbsent("array_fill", anyElement, numbers, numbers)

	contains := func(a, b value) value { return types.NewBool(countShared(a, b) == len(b.Array())) }
	operators.add("@>", types.Bool, contains, anyArray, anyArray)
	operators.add("<@", types.Bool, func(a, b value) value { return contains(b, a) }, anyArray, anyArray)
	operators.add("&&", types.Bool, func(a, b value) value { return types.NewBool(countShared(a, b) > 0) }, anyArray, anyArray)

	functions.add("cardinality", n, func(array value) value { return newInt(len(array.Array())) }, anyArray)
	for name, measure := range map[string]func(lower, length int) int{
		"array_length": func(_, length int) int { return length },
		"array_lower":  func(lower, _ int) int { return lower },
		"array_upper":  func(lower, length int) int { return lower + length - 1 },
	} {
		functions.add(name, n, func(args []typ) any {
			return func(array, dimension value) value {
				if len(array.Array()) == 0 || dimension.Int() != 1 {
					return null
				}
				return newInt(measure(LowerBound(args[0], array), len(array.Array())))
			}
		}, anyArray, n)
	}

	functions.add("array_to_string", text, arrayToString, anyArray, text).stable()
	functions.add("array_to_string", text, arrayToString, anyArray, text, text).stable().lax()
	functions.add("string_to_array", texts, stringToArray, text, text).lax()
	functions.add("string_to_array", texts, stringToArray, text, text, text).lax()
	functions.add("string_to_table", text, unnested(stringToArray), text, text).lax()
	functions.add("string_to_table", text, unnested(stringToArray), text, text, text).lax()
}

// LowerBound returns the first subscript of an array of some type.
func LowerBound(t types.Type, array types.Value) int {
	if t.IsVector() {
		return 0
	}
	return array.FirstSubscript()
}

func arrayFill(_ Env, elem, dimensions value) (value, error) {
	if dimensions.IsNull() || slices.ContainsFunc(dimensions.Array(), value.IsNull) {
		return null, pgerr.New(codeNullArgument, "dimension array or low bound array cannot be null")
	}
	count := int(argOr(dimensions.Array(), 0, newInt(0)).Int())
	switch {
	case len(dimensions.Array()) > 1:
		return null, pgerr.New(pgerr.NotSupported, "multidimensional arrays are not supported")
	case count < 0:
		return null, pgerr.New(pgerr.LimitExceeded, "an array cannot have %d elements", count)
	}
	if err := checkLen(count * elem.Size()); err != nil {
		return null, err
	}
	return types.NewArray(slices.Repeat([]value{elem}, count)), nil
}

func arrayReplace(_ Env, args []value) (value, error) {
	if args[0].IsNull() {
		return null, nil
	}
	elems, isSought, size := slices.Clone(args[0].Array()), same(args[1]), 0
	for i, elem := range elems {
		if isSought(elem) {
			elems[i] = args[2]
		}
		size += elems[i].Size()
	}
	return types.NewArray(elems).NumberedLike(args[0]), checkLen(size)
}

func elementsOf(array value) []value {
	if array.IsNull() {
		return nil
	}
	return array.Array()
}

func textArray(texts []string) value {
	elems := make([]value, len(texts))
	for i, text := range texts {
		elems[i] = types.NewText(text)
	}
	return types.NewArray(elems)
}

// concatenate returns an array whose first subscript is that of like.
func concatenate(a, b []value, like value) (value, error) {
	array := types.NewArray(slices.Concat(a, b)).NumberedLike(like)
	return array, checkLen(array.Size())
}

// same returns a test for IS NOT DISTINCT FROM v.
func same(v value) func(value) bool {
	return func(other value) bool { return types.Compare(v, other) == 0 }
}

// countShared returns how many of b's elements are in a. NULL is in nothing.
func countShared(a, b value) (shared int) {
	sorted := slices.SortedFunc(slices.Values(a.Array()), types.Compare)
	for _, elem := range b.Array() {
		if _, found := slices.BinarySearchFunc(sorted, elem, types.Compare); found && !elem.IsNull() {
			shared++
		}
	}
	return shared
}

func arrayToString(argTypes []typ) any {
	return func(env Env, args []value) (value, error) {
		if args[0].IsNull() || args[1].IsNull() {
			return null, nil
		}
		texts, size := make([]value, len(args[0].Array())), 0
		for i, elem := range args[0].Array() {
			texts[i] = argOr(args, 2, null)
			if !elem.IsNull() {
				texts[i] = types.NewText(types.Format(argTypes[0].Elem(), elem, env.Zone()))
			}
			size += len(texts[i].Text())
			if err := checkLen(size); err != nil {
				return null, err
			}
		}
		return joinTexts(texts, args[1].Text())
	}
}

func stringToArray(_ Env, args []value) (value, error) {
	s, separator := args[0], args[1]
	var parts []string
	var err error
	switch {
	case s.IsNull():
		return null, nil
	case s.Text() == "":
	case !separator.IsNull():
		parts, err = split(s.Text(), separator.Text())
	case checkLen(len(s.Text())*null.Size()) != nil:
		err = pgerr.New(pgerr.LimitExceeded, "a text of %d bytes is too long to split into characters", len(s.Text()))
	default:
		parts = strings.Split(s.Text(), "")
	}
	if err != nil {
		return null, err
	}
	return types.MapArray(textArray(parts), func(elem value) (value, error) {
		if same(elem)(argOr(args, 2, null)) {
			return null, nil
		}
		return elem, nil
	})
}
