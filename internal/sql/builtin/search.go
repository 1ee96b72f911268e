package builtin

import (
	"iter"
	"strings"
)

// A search is charged by the lengths of its texts, and cannot be stopped. But strings.Index compares all of a part wherever a
// rolling hash matches, which for some texts is at every byte. So it is given only parts of up to shortPart.
const shortPart = 64

// indexOf is strings.Index in linear time, by the method of Knuth, Morris and Pratt.
func indexOf(s, part string) int {
	if len(part) <= shortPart || len(part) >= len(s) {
		return strings.Index(s, part)
	}
	// borders[i] is the length of the longest proper prefix of part[:i+1] that also ends it. Each is found when it is first needed.
	borders := []int32{0}
	extend := func(matched int, next byte) int {
		for matched > 0 && part[matched] != next {
			matched = int(borders[matched-1])
		}
		if part[matched] == next {
			matched++
		}
		return matched
	}
	for i, matched := strings.Index(s, part[:shortPart]), 0; 0 <= i && i < len(s); i++ {
		if matched = extend(matched, s[i]); matched == len(part) {
			return i + 1 - matched
		}
		if known := len(borders); matched > known {
			borders = append(borders, int32(extend(int(borders[known-1]), part[known])))
		}
	}
	return -1
}

// separated is strings.SplitSeq in linear time, for a separator that is not empty.
func separated(s, separator string) iter.Seq[string] {
	return func(yield func(string) bool) {
		rest := s
		for at := indexOf(rest, separator); at >= 0; at = indexOf(rest, separator) {
			if !yield(rest[:at]) {
				return
			}
			rest = rest[at+len(separator):]
		}
		yield(rest)
	}
}

// countOf is strings.Count in linear time.
func countOf(s, part string) int {
	if len(part) <= shortPart {
		return strings.Count(s, part)
	}
	count := -1
	for range separated(s, part) {
		count++
	}
	return count
}
