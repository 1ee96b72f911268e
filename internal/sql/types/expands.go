package types

// Expands reports whether a parameter may hold a number that is hundreds of times longer than its input, such as 1e99999.
// Only such a one takes far longer to read than its size tells.
func Expands(t Type, data []byte, isBinary bool) bool {
	kind, isArray := t.Kind(), false
	if kind == KindArray {
		kind, isArray = t.Elem().Kind(), true
	}
	switch {
	case kind != KindNumeric && kind != KindJSON:
		return false
	case kind == KindJSON || !isBinary:
		return hasLongExponent(data, kind == KindJSON && !isArray)
	case !isArray:
		return hasFarPoint(data)
	}
	const header = 20 // of an array of one dimension
	for data = data[min(header, len(data)):]; len(data) >= 4; {
		if hasFarPoint(data[4:]) && int32(network.Uint32(data)) > 0 {
			return true
		}
		data = data[min(4+max(int(int32(network.Uint32(data))), 0), len(data)):]
	}
	return false
}

func hasLongExponent(text []byte, skipStrings bool) bool {
	// digits counts those since an e, or is negative.
	digits, inString := -1, false
	for i := 0; i < len(text) && digits < 3; i++ {
		switch c := text[i]; {
		case skipStrings && c == '"':
			inString = !inString
		case inString && c == '\\':
			i++
		case inString, c == '+', c == '-', c == '\\', c == '"':
		case c == 'e' || c == 'E':
			digits = 0
		case c >= '0' && c <= '9' && digits >= 0:
			digits++
		default:
			digits = -1
		}
	}
	return digits == 3
}

// hasFarPoint looks at the weight and the scale of a binary numeric.
func hasFarPoint(b []byte) bool {
	const far = 64
	return len(b) >= 8 && (network.Uint16(b[2:])+far > 2*far || network.Uint16(b[6:]) > 4*far)
}
