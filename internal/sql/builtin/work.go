package builtin

import (
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/sql/types"
)

// TickWork is the work that counts as much as visiting a row.
const TickWork = 128

// workOf returns Func.Work for a resolved call. The estimates are meant to be right within a factor of
// ten for the worst input, and need be no better.
func workOf(f *Func) func(args []value) int {
	if !slices.ContainsFunc(f.Args, func(t typ) bool { return t.Len() < 0 }) {
		return f.Work
	}
	if f.Args[0] == types.JSON && !f.TakesText() {
		// Each step of a path reads all that is left of the text.
		return func(args []value) int { return 64 * args[0].Size() * (1 + totalSize(args[1:])/null.Size()) }
	}
	if work := documentWork(f); work != nil {
		return work
	}
	switch f.Name {
	case "array_fill":
		return func(args []value) int {
			return totalWeight(args) + args[0].Size()*int(max(0, argOr(elementsOf(args[1]), 0, null).Int()))
		}
	case "array_length", "array_lower", "array_upper", "cardinality", "jsonb_array_length", "jsonb_typeof", "->", "#>":
		return nil
	case "array_replace":
		return func(args []value) int { return totalWeight(args) + len(elementsOf(args[0]))*totalWeight(args[1:])/4 }
	case "to_date", "to_timestamp", "to_number":
		return func(args []value) int { return totalWeight(args) + patternWork*len(args[1].Text()) }
	case "width_bucket":
		return func(args []value) int { return 8 * totalWeight(args) }
	case "array_position", "array_remove":
		// A comparison may go through all of the value that is looked for, however small the element.
		return func(args []value) int { return totalWeight(args) + len(elementsOf(args[0]))*weight(args[1])/4 }
	case "repeat":
		return func(args []value) int { return len(args[0].Text()) * int(args[1].Int()) }
	case "lpad", "rpad":
		return func(args []value) int { return totalWeight(args) + int(max(args[1].Int(), 0)) }
	case "btrim", "ltrim", "rtrim":
		return func(args []value) int { return len(args[0].Text()) * (1 + len(argOr(args, 1, null).Text())) }
	case "@>", "<@", "&&":
		if f.Args[0].IsArray() {
			return sharingWork
		}
		return pairwise(64)
	case "?|", "?&", "array_to_string", "concat_ws":
		return pairwise(64)
	case "round", "trunc":
		// They multiply or divide by ten to the power of the scale.
		return func(args []value) int {
			scale := int(argOr(args, 1, newInt(0)).Int())
			return totalWeight(args) + 8*min(max(scale, -scale), mostDigits)
		}
	case "variance", "var_pop", "var_samp", "stddev", "stddev_pop", "stddev_samp":
		return func(args []value) int { return 2 * totalWeight(args) }
	case "regexp_replace":
		return func(args []value) int { return totalWeight(args) + len(args[0].Text())*len(args[2].Text())/16 }
	case "to_jsonb", "string_to_array", "string_to_table", "split_part", "reverse", "initcap", "translate",
		"decode", "like_escape", "similar_to_escape", "extract", "date_part":
		return func(args []value) int { return 15*totalSize(args) + totalWeight(args) }
	case "to_char", "timezone", "date_trunc":
		// They try patterns on each character of a format or of a zone's name. Size would count small ones too high.
		perByte := 256
		if f.Name == "to_char" && f.Args[0].Category() == 'D' {
			perByte = patternWork
		}
		return func(args []value) int {
			work := 4 * totalWeight(args)
			for _, arg := range args {
				work += perByte * len(arg.Text())
			}
			if f.Name == "timezone" || len(args) == 3 {
				work += zoneWork
			}
			return work
		}
	case "format":
		return formatWork
	case "to_json", "row_to_json", "json_build_array", "json_build_object":
		return func(args []value) int { return 4*totalSize(args) + totalWeight(args) }
	case "replace":
		return func(args []value) int { return totalWeight(args) + args[0].Size()*len(args[2].Text()) }
	case "^", "power", "pow", "exp":
		return func(args []value) int {
			digits := math.Abs(floatOf(args[len(args)-1].Numeric())) * (1 + math.Abs(float64(magnitude(args[0].Numeric()))))
			return seriesWork(args, int(math.Abs(float64(estimate(digits)))))
		}
	case "sqrt", "trim_scale":
		return func(args []value) int { return args[0].Size() * args[0].Size() / 32 }
	case "ln", "log", "log10":
		return func(args []value) int { return seriesWork(args, 0) }
	}
	if f.Args[0] == types.Numeric || f.Args[0] == types.JSONB && f.Name == "-" {
		return pairwise(256)
	}
	return totalWeight
}

// To look into a smallDocument for the sake of an estimate would cost as much as the call.
const smallDocument = 4 << 10

// documentWork is workOf for the functions that share the parts of a jsonb, and so do not go through them. It is nil for any other.
func documentWork(f *Func) func(args []value) int {
	shallow := func(args []value, perOtherByte int) (work int) {
		for _, arg := range args {
			if arg.Kind() == types.KindJSON {
				work += arg.Size() / 2
			} else {
				work += perOtherByte*arg.Size() + weight(arg)
			}
		}
		return work
	}
	switch onDocument := f.Args[0] == types.JSONB; {
	case f.Name == "jsonb_build_array" || f.Name == "jsonb_build_object":
		return func(args []value) int { return shallow(args, 15) }
	case onDocument && (f.Name == "jsonb_set" || f.Name == "||" && f.Args[1] == types.JSONB || f.Name == "#-"):
		return func(args []value) int { return shallow(args, 0) }
	case onDocument && (f.Name == "->>" || f.Name == "#>>"):
		// Only the part that is found is written out.
		return func(args []value) int {
			if size := args[0].Size(); size < smallDocument {
				return weight(args[1]) + size/2
			}
			var part *document
			switch d, step := args[0], args[1]; step.Kind() {
			case types.KindInt:
				part = elementAt(d.JSON(), step.Int())
			case types.KindArray:
				part = follow(d.JSON(), step.Array())
			default:
				part = d.JSONField(step.Text())
			}
			if part == nil || part.Shape == types.JSONString {
				return weight(args[1])
			} else if isScalar(part) {
				return weight(args[1]) + 16*weight(part.Scalar)
			}
			return weight(args[1]) + weight(types.NewJSON(part))
		}
	}
	return nil
}

func totalSize(args []value) (size int) {
	for _, arg := range args {
		size += arg.Size()
	}
	return size
}

// patternWork is that of one pattern in the format of a time, which may be a single letter.
const patternWork = 2 << 10

// zoneWork is that of looking for a zone among the files.
const zoneWork = 16 << 10

// weight is the work of going once through a value, as to compare it or write it out. Mostly that is its size. But a long numeric's
// digits take more than linear time, and a jsonb may be full of those.
func weight(v value) (work int) {
	switch v.Kind() {
	case types.KindNumeric:
		size := v.Size()
		return size * min(1+size/128, 64)
	case types.KindJSON:
		return 16 * v.Size()
	case types.KindArray:
		return null.Size() + totalWeight(v.Array())
	case types.KindRow:
		return null.Size() + totalWeight(v.Row().Values)
	}
	return v.Size()
}

func totalWeight(args []value) (work int) {
	for _, arg := range args {
		work += weight(arg)
	}
	return work
}

// formatWork allows for the widths, and for all specifiers to name the largest argument.
func formatWork(args []value) int {
	const specifierWork = 512
	largest, made := 0, 0
	for _, arg := range args[1:] {
		largest = max(largest, arg.Size())
	}
	_, rest, found := strings.Cut(args[0].Text(), "%")
	for ; found; _, rest, found = strings.Cut(rest, "%") {
		numbers := rest[:len(rest)-len(strings.TrimLeft(rest, "0123456789$-"))]
		width, _ := strconv.ParseInt("0"+numbers[strings.LastIndexAny(numbers, "$-")+1:], 10, 32) // One that is too large is the largest.
		made += specifierWork + largest + int(width)
	}
	return totalWeight(args) + min(made, maxGuessedWork)
}

// sharingWork is that of countShared. It makes no more comparisons than a sort of all the elements, and compares no pair twice.
func sharingWork(args []value) int {
	a, b := elementsOf(args[0]), elementsOf(args[1])
	count, heaviest := len(a)+len(b), 0
	for _, elems := range [...][]value{a, b} {
		for _, elem := range elems {
			heaviest = max(heaviest, weight(elem))
		}
	}
	bySorting, byPairs := count*bits.Len(uint(count))*heaviest, len(a)*weight(args[1])+len(b)*weight(args[0])
	return totalWeight(args) + min(bySorting, byPairs)/4
}

// revisits returns Func.Revisits.
func revisits(f *Func) bool {
	if f.Work == nil || f.Args[0].Kind() == types.KindText {
		return false
	}
	return f.Rows != nil && f.Args[0] == types.Numeric || f.Aggregate != nil && f.Name != "count" && !strings.HasSuffix(f.Name, "_agg")
}

// pairwise is for functions that may look at each part of the first argument for each of the second.
func pairwise(bytesPerPair int) func([]value) int {
	return func(args []value) int {
		return totalWeight(args) + args[0].Size()*argOr(args, 1, null).Size()/bytesPerPair
	}
}

func seriesWork(args []value, digits int) int {
	digits = min(digits+totalSize(args), maxMagnitude)
	return 50 * digits * digits
}

// CastWork returns the estimate of a cast's work, or nil if that is small whatever the value.
func CastWork(from, to typ) func(value) int {
	switch {
	case from.Len() >= 0 && from.Kind() != types.KindText:
		return nil
	case from.Kind() == types.KindNumeric || to.Kind() == types.KindNumeric:
		return func(v value) int { return 4*v.Size() + digitsWork(v.Size()) + exponentsWork(v.Text()) }
	case to.Kind() == types.KindJSON || to.IsArray():
		return func(v value) int { return 32*v.Size() + exponentsWork(v.Text()) }
	case to.Category() == 'D' || to.Kind() == types.KindInterval:
		return func(v value) int { return 64 * len(v.Text()) }
	case from.Kind() == types.KindJSON:
		return func(v value) int { return 8 * v.Size() }
	}
	return func(v value) int { return 2 * v.Size() }
}

// digitsWork is that of changing a number's base, which takes the square of its length.
func digitsWork(digits int) int { return digits * min(digits, mostDigits) / 256 }

// exponentsWork is that of writing out the numbers in a text, such as 1e99999.
func exponentsWork(text string) (work int) {
	for at := strings.IndexAny(text, "eE"); at >= 0; at = strings.IndexAny(text, "eE") {
		followsDigit := at > 0 && text[at-1] >= '.' && text[at-1] <= '9'
		text = strings.TrimPrefix(text[at+1:], "+")
		digits := text[:len(text)-len(strings.TrimLeft(text, "0123456789"))]
		// Such as 5e12345 in a hash are mostly no numbers at all, so an estimate must never refuse the call.
		if exponent, err := strconv.Atoi(digits); followsDigit && err == nil && exponent <= mostDigits {
			work = min(work+digitsWork(exponent)/16+8*exponent, maxGuessedWork)
		}
	}
	return work
}

// No numeric has more than mostDigits.
const mostDigits, maxGuessedWork = 1 << 17, 1 << 25
