package parse

import "strings"

// maxName is the longest name that PostgreSQL's parser lets through.
const maxName = 63

// SplitNames reads a list of names that is given as a value, such as a search_path or 'public.cards'. A
// name is folded to lower case unless it is in double quotes.
func SplitNames(text string, separator byte) (names []string, ok bool) {
	const spaces = " \t\n\r\f"
	if text = strings.Trim(text, spaces); text == "" {
		return nil, true
	}
	for {
		var name string
		if strings.HasPrefix(text, `"`) {
			name, text, ok = cutQuoted(text)
		} else {
			end := strings.IndexAny(text+" ", spaces+string(separator))
			name, text, ok = strings.Map(lowerASCII, text[:end]), text[end:], end > 0
		}
		names, text = append(names, strings.ToValidUTF8(name[:min(len(name), maxName)], "")), strings.TrimLeft(text, spaces)
		if !ok || text == "" {
			return names, ok
		}
		if text[0] != separator {
			return nil, false
		}
		text = strings.TrimLeft(text[1:], spaces)
	}
}

func cutQuoted(text string) (name, rest string, ok bool) {
	for i := 1; i < len(text); i++ {
		switch {
		case text[i] != '"':
		case strings.HasPrefix(text[i+1:], `"`):
			i++
		default:
			return strings.ReplaceAll(text[1:i], `""`, `"`), text[i+1:], true
		}
	}
	return "", "", false
}

func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}
