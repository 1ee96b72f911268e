// Package charset converts between UTF-8, in which all text is kept, and the one-byte encodings in which offices save files.
package charset

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"tidewater/internal/base/pgerr"
)

// Charset is an encoding that extends ASCII. A nil one is UTF-8.
type Charset struct {
	Name  string
	alias string
	table *charmap.Charmap
}

var all = []*Charset{
	{"LATIN1", "ISO88591", charmap.ISO8859_1}, {"LATIN9", "ISO885915", charmap.ISO8859_15},
	{"WIN1250", "WINDOWS1250", charmap.Windows1250}, {"WIN1251", "WINDOWS1251", charmap.Windows1251}, {"WIN1252", "WINDOWS1252", charmap.Windows1252},
}

var unpunctuated = strings.NewReplacer("-", "", "_", "", "'", "")

// Named returns the encoding of a name, in any of PostgreSQL's spellings.
func Named(name string) (*Charset, error) {
	plain := strings.ToUpper(unpunctuated.Replace(name))
	if plain == "UTF8" || plain == "UNICODE" {
		return nil, nil
	}
	for _, c := range all {
		if plain == c.Name || plain == c.alias {
			return c, nil
		}
	}
	return nil, pgerr.New(pgerr.NotSupported, "the encoding %q is not supported; use UTF8, LATIN1, LATIN9, WIN1250, WIN1251 or WIN1252", name)
}

const untranslatable pgerr.Code = "22P05"

// controls are the characters that ISO's encodings have at their own codes, and the library's tables lack.
func (c *Charset) isControl(r rune) bool { return r >= 0x80 && r < 0xa0 && c.Name[0] == 'L' }

func isASCII(text []byte) bool {
	return !bytes.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

// Decode returns text in UTF-8. That is text itself if it needs no change.
func (c *Charset) Decode(text []byte) ([]byte, error) {
	if c == nil || isASCII(text) {
		return text, nil
	}
	out := make([]byte, 0, len(text)+len(text)/4)
	for _, b := range text {
		r := c.table.DecodeByte(b)
		if c.isControl(rune(b)) {
			r = rune(b)
		} else if r == utf8.RuneError {
			return nil, pgerr.New(untranslatable, `character with byte sequence %#x in encoding %q has no equivalent in encoding "UTF8"`, b, c.Name)
		}
		out = utf8.AppendRune(out, r)
	}
	return out, nil
}

// Append appends UTF-8 text in the encoding, and may do so in its place. For a character that is lacking it has a question mark, and an error.
func (c *Charset) Append(dst, text []byte) (_ []byte, err error) {
	if c == nil {
		return append(dst, text...), nil
	}
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		b, ok := c.table.EncodeRune(r)
		if c.isControl(r) {
			b = byte(r)
		} else if !ok {
			if b = '?'; err == nil {
				err = pgerr.New(untranslatable, `character with byte sequence % #x in encoding "UTF8" has no equivalent in encoding %q`, text[:size], c.Name)
			}
		}
		dst, text = append(dst, b), text[size:]
	}
	return dst, err
}

// Check returns an error if the encoding lacks a character of some UTF-8 text.
func (c *Charset) Check(text []byte) (err error) {
	if c != nil && !isASCII(text) {
		_, err = c.Append(nil, text)
	}
	return err
}
