package parse

import "strings"

// WithoutPasswords returns a statement as it may be shown and logged. If a word or a string of it mentions a password
// or a cipher, each string is '...', also in the body of a DO. Comments then go too.
func WithoutPasswords(text string) string {
	if !MentionsPassword(text) {
		return text
	}
	return Condensed(text)
}

// Condensed is WithoutPasswords, but always drops comments and spare blanks. So those cannot push the rest past a limit.
func Condensed(text string) string {
	return string(appendWithoutPasswords(nil, text, tokenMentionsPassword(text), false))
}

// WithoutStrings is WithoutPasswords for a statement that is known to have one.
func WithoutStrings(text string) string {
	return string(appendWithoutPasswords(nil, text, true, false))
}

// MayHaveString is a quick test, which takes no parameter for the start of one.
func MayHaveString(text string) bool {
	for _, rest, found := strings.Cut(text, "$"); found; _, rest, found = strings.Cut(rest, "$") {
		if rest == "" || rest[0] < '0' || rest[0] > '9' {
			return true
		}
	}
	return strings.Contains(text, "'")
}

// MentionsPassword reports whether a text has a word for a password, or the name of a function of pgcrypto that takes one.
func MentionsPassword(text string) bool {
	for i := range len(text) {
		for _, word := range passwordWords[text[i]|0x20] {
			if beginsWith(text[i:], word) {
				return true
			}
		}
	}
	return false
}

// passwordWords are listed by their first letters.
var passwordWords = [256][]string{
	'a': {"api_key", "apikey"}, 'c': {"crypt", "credential"}, 'h': {"hmac"}, 'p': {"password", "passwd", "passphrase", "pwd"}, 's': {"secret"},
}

// tokenMentionsPassword leaves out comments.
func tokenMentionsPassword(text string) bool {
	lexer := Lexer{Text: text}
	for t := lexer.Next(); t.Kind != End; t = lexer.Next() {
		if MentionsPassword(t.Text) {
			return true
		}
	}
	return false
}

func beginsWith(text, word string) bool {
	return len(text) >= len(word) && strings.EqualFold(text[:len(word)], word)
}

func appendWithoutPasswords(dst []byte, text string, hiding, inBody bool) []byte {
	lexer, end := Lexer{Text: text}, 0
	opensBody := !inBody && takesBody(text)
	for t := lexer.Next(); t.Kind != End; t = lexer.Next() {
		if t.Pos > end && len(dst) > 0 {
			dst = append(dst, ' ')
		}
		end = t.Pos + len(t.Text)
		switch {
		case t.Kind != String || !hiding:
			dst = append(dst, t.Text...)
		case opensBody && t.Text[0] == '$':
			tag := t.Text[:strings.IndexByte(t.Text[1:], '$')+2]
			dst = appendWithoutPasswords(append(dst, tag...), strings.TrimSuffix(t.Text[len(tag):], tag), true, true)
			dst = append(dst, tag...)
		default:
			dst = append(dst, "'...'"...)
		}
	}
	return dst
}

// takesBody reports whether a statement's strings are surely code. Those of CREATE FUNCTION may be an argument's default.
func takesBody(statement string) bool { return (&Lexer{Text: statement}).Next().Is("do") }
