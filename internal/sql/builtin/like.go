package builtin

import (
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	addMatchers("~~", Like)
	addMatchers("~~*", func(s, pattern string) (bool, error) { return Like(strings.ToLower(s), strings.ToLower(pattern)) })
	operators.addAbsent("~~ !~~", types.Bytea, types.Bytea)
	operators.addAbsent("@@", types.Text, types.Text)
	functions.addAbsent("like_escape", types.Bytea, types.Bytea)
	functions.add("like_escape", types.Text, likeEscape, types.Text, types.Text)
}

// addMatchers declares an operator that matches a pattern, and its negation.
func addMatchers(name string, match func(s, pattern string) (bool, error)) {
	for prefix, wanted := range map[string]bool{"": true, "!": false} {
		for _, t := range []typ{types.Text, types.BPChar, types.Name} {
			operators.add(prefix+name, types.Bool, func(_ Env, s, pattern value) (value, error) {
				matched, err := match(s.Text(), pattern.Text())
				return types.NewBool(matched == wanted), err
			}, t, types.Text)
		}
	}
}

// Like matches a pattern. It backs up only to the last %, so no pattern takes exponential time.
func Like(s, pattern string) (bool, error) { return like(s, pattern, func(int) {}) }

func like(s, pattern string, spend func(int)) (bool, error) {
	var retryS, retryPattern string
	canRetry := false
	for turn := 1; s != ""; turn++ {
		if turn%(TickWork/likeStep) == 0 {
			spend(TickWork)
		}
		_, size := utf8.DecodeRuneInString(s)
		literal := strings.TrimPrefix(pattern, `\`)
		switch {
		case pattern == "%":
			return true, nil
		case pattern == `\`:
			return false, pgerr.New("22025", "LIKE pattern must not end with escape character")
		case strings.HasPrefix(pattern, "%"):
			pattern = pattern[1:]
			retryS, retryPattern, canRetry = s, pattern, true
		case strings.HasPrefix(pattern, "_"):
			s, pattern = s[size:], pattern[1:]
		case strings.HasPrefix(literal, s[:size]):
			s, pattern = s[size:], literal[size:]
		case canRetry:
			_, size = utf8.DecodeRuneInString(retryS)
			retryS = retryS[size:]
			if retryPattern != "" && retryPattern[0] != '_' && retryPattern[0] != '\\' {
				next := strings.IndexByte(retryS, retryPattern[0])
				if next < 0 {
					return false, nil
				}
				retryS = retryS[next:]
			}
			s, pattern = retryS, retryPattern
		default:
			return false, nil
		}
	}
	return strings.Trim(pattern, "%") == "", nil
}

func checkEscape(escape string) error {
	if utf8.RuneCountInString(escape) > 1 {
		return pgerr.New("22025", "invalid escape string: it must be empty or one character")
	}
	return nil
}

// likeEscape rewrites the pattern of LIKE … ESCAPE to escape with backslashes.
func likeEscape(_ Env, pattern, escape value) (value, error) {
	var out strings.Builder
	escaped := false
	for _, r := range pattern.Text() {
		switch {
		case escaped:
			out.WriteRune(r)
			escaped = false
		case string(r) == escape.Text():
			out.WriteByte('\\')
			escaped = true
		case r == '\\':
			out.WriteString(`\\`)
		default:
			out.WriteRune(r)
		}
	}
	return types.NewText(out.String()), checkEscape(escape.Text())
}
