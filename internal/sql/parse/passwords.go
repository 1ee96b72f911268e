package parse

import "strings"

// WithoutPasswords returns a statement as it may be shown and logged. From the first word or string that mentions a password
// or a cipher on, each string is '...'. So are all strings of a DO that mentions one. Comments then go too.
func WithoutPasswords(text string) string {
	if !MentionsPassword(text) {
		return text
	}
	return Condensed(text)
}

// Condensed is WithoutPasswords, but always drops comments and spare blanks. So those cannot push the rest past a limit.
func Condensed(text string) string { return string(appendWithoutPasswords(nil, text, false)) }

// MentionsPassword reports whether a text has the word password, or the name of a function of pgcrypto that takes one.
func MentionsPassword(text string) bool {
	for i := range len(text) {
		if c := text[i] | 0x20; c == 'p' && beginsWith(text[i:], "password") || c == 'c' && beginsWith(text[i:], "crypt") {
			return true
		}
	}
	return false
}

func beginsWith(text, word string) bool {
	return len(text) >= len(word) && strings.EqualFold(text[:len(word)], word)
}

func appendWithoutPasswords(dst []byte, text string, inBody bool) []byte {
	lexer, hiding, end := Lexer{Text: text}, inBody, 0
	opensBody := !inBody && takesBody(text)
	for t := lexer.Next(); t.Kind != End; t = lexer.Next() {
		if t.Pos > end && len(dst) > 0 {
			dst = append(dst, ' ')
		}
		end, hiding = t.Pos+len(t.Text), hiding || MentionsPassword(t.Text)
		switch {
		case t.Kind != String || !hiding:
			dst = append(dst, t.Text...)
		case opensBody && t.Text[0] == '$':
			tag := t.Text[:strings.IndexByte(t.Text[1:], '$')+2]
			dst = appendWithoutPasswords(append(dst, tag...), strings.TrimSuffix(t.Text[len(tag):], tag), true)
			dst = append(dst, tag...)
		default:
			dst = append(dst, "'...'"...)
		}
	}
	return dst
}

// takesBody reports whether a statement's strings are surely code. Those of CREATE FUNCTION may be an argument's default.
func takesBody(statement string) bool { return (&Lexer{Text: statement}).Next().Is("do") }
