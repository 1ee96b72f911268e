package builtin

import "strings"

// unicodeClasses has the members of the classes that go by Unicode in PostgreSQL, and by ASCII in Go.
var unicodeClasses = []struct{ written, members string }{
	{`\w`, `\pL\p{Nd}_`}, {"[:word:]", `\pL\p{Nd}_`}, {"[:alpha:]", `\pL`}, {"[:alnum:]", `\pL\p{Nd}`},
	{"[:upper:]", `\p{Lu}`}, {"[:lower:]", `\p{Ll}`},
}

// widenClasses rewrites a pattern so that letters beyond ASCII count as letters.
func widenClasses(pattern string) string {
	var out strings.Builder
	// firstMember is where the members of the open bracket begin, or -1. A ] in that place is one of them.
	firstMember := -1
	for i := 0; i < len(pattern); {
		rest, inBracket := pattern[i:], firstMember >= 0
		token := rest[:1]
		if end := strings.Index(rest[:min(len(rest), len("[:xdigit:]"))], ":]"); inBracket && strings.HasPrefix(rest, "[:") && end > 1 {
			token = rest[:end+2]
		} else if token == `\` {
			token = rest[:min(2, len(rest))]
		}
		out.WriteString(widened(token, inBracket))
		switch {
		case token == "[" && !inBracket:
			firstMember = i + 1
		case token == "^" && i == firstMember && pattern[i-1] == '[':
			firstMember++
		case token == "]" && i > firstMember:
			firstMember = -1
		}
		i += len(token)
	}
	return out.String()
}

func widened(token string, inBracket bool) string {
	if token == `\W` && !inBracket {
		return "[^" + unicodeClasses[0].members + "]"
	}
	for _, class := range unicodeClasses {
		switch {
		case token != class.written:
		case inBracket:
			return class.members
		default:
			return "[" + class.members + "]"
		}
	}
	return token
}
