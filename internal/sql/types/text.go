package types

import (
	"encoding/hex"
	"errors"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tidewater/internal/base/pgerr"
)

// MaxLen is the size in bytes of the largest value that a function may build.
const MaxLen = 64 << 20

const (
	codeOutOfRange   pgerr.Code = "22003"
	codeBadDatetime  pgerr.Code = "22007"
	codeBadField     pgerr.Code = "22008"
	codeBadParameter pgerr.Code = "22023"
	codeBadText      pgerr.Code = "22P02"
	codeBadBinary    pgerr.Code = "22P03"

	spaces     = " \t\n\r\v\f"
	maxNameLen = 63
)

// AppendText appends a value that is not NULL in PostgreSQL's text format. A nil zone is UTC.
func AppendText(dst []byte, t Type, v Value, zone *time.Location) []byte {
	switch v.kind {
	case KindInt:
		if t == Regtype { // as in a row, where the planner has not named it
			if named, ok := ByOID(uint32(v.n)); ok {
				return append(dst, named.String()...)
			}
		}
		return strconv.AppendInt(dst, v.n, 10)
	case KindBool:
		return append(dst, "ft"[v.n])
	case KindFloat:
		return appendFloat(dst, v.Float(), 8*int(t.Len()))
	case KindNumeric:
		return appendNumericText(dst, v)
	case KindBytes:
		if t.isInet() {
			return appendInet(dst, t, v.Inet())
		}
		if t == LSN {
			return appendLSN(dst, v.LSN())
		}
		return hex.AppendEncode(append(dst, `\x`...), []byte(v.Text()))
	case KindUUID:
		u := []byte(v.Text())
		for _, size := range [...]int{4, 2, 2, 2} {
			dst, u = append(hex.AppendEncode(dst, u[:size]), '-'), u[size:]
		}
		return hex.AppendEncode(dst, u)
	case KindDate, KindTimestamp:
		return appendDatetime(dst, t, v.n, zone, false)
	case KindInterval:
		return v.Interval().appendText(dst)
	case KindJSON:
		return v.appendJSON(dst)
	case KindArray:
		if t.IsAlias() { // from NewNamed
			return append(dst, v.Array()[1].Text()...)
		}
		if t.IsVector() {
			return appendVector(dst, v.Array())
		}
		if v.FirstSubscript() == 0 {
			dst = append(strconv.AppendInt(append(dst, "[0:"...), int64(len(v.Array())-1), 10), "]="...)
		}
		return appendArray(dst, t.Elem(), v.Array(), zone)
	case KindRow:
		return v.Row().appendText(dst, zone)
	}
	if t.IsEnum() {
		return append(dst, v.Label()...)
	}
	return append(dst, v.Text()...)
}

// Format is AppendText for a string.
func Format(t Type, v Value, zone *time.Location) string {
	if v.kind == KindText && !t.IsEnum() || v.kind == KindPadded {
		return v.Text()
	}
	return string(AppendText(make([]byte, 0, 32), t, v, zone))
}

func appendFloat(dst []byte, f float64, bitSize int) []byte {
	firstLarge := 1e15
	if bitSize == 32 {
		firstLarge = 1e6
	}
	firstSmall := 1e-4
	if bitSize == 32 {
		firstSmall = float64(float32(1e-4))
	}
	switch size := math.Abs(f); {
	case math.IsInf(f, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(f, -1):
		return append(dst, "-Infinity"...)
	case size >= firstLarge || size != 0 && size < firstSmall:
		return strconv.AppendFloat(dst, f, 'e', -1, bitSize)
	}
	return strconv.AppendFloat(dst, f, 'f', -1, bitSize)
}

// ParseText reads PostgreSQL's text format, and applies t's modifier as an assignment does. The value
// may keep s. A nil zone is UTC.
func ParseText(t Type, s string, zone *time.Location) (Value, error) {
	return ClusterZones().ParseText(t, s, zone)
}

// ParseText is the function of that name, with these rules for a zone that the text names.
func (z Zones) ParseText(t Type, s string, zone *time.Location) (Value, error) {
	v, err := z.parseText(t, s, zone)
	if err != nil {
		// Bytes that are not text must not be echoed in a message.
		if invalid := checkText(s); invalid != nil {
			return Null, invalid
		}
		return Null, err
	}
	return Conform(t, v, false)
}

func (z Zones) parseText(t Type, s string, zone *time.Location) (Value, error) {
	kind := t.Kind()
	if kind == KindInt {
		return parseInt(t, s)
	}
	if err := checkText(s); err != nil {
		return Null, err
	}
	if t == Void {
		return NewText(""), nil
	}
	switch kind {
	case KindBool:
		return parseBool(s)
	case KindFloat:
		return parseFloat(t, s)
	case KindNumeric:
		return parseNumeric(s)
	case KindBytes:
		if t.isInet() {
			return parseInet(t, s)
		}
		if t == LSN {
			return parseLSN(s)
		}
		return parseBytes(s)
	case KindUUID:
		return parseUUID(s)
	case KindDate, KindTimestamp:
		if t.Is(Time) {
			return parseTime(s)
		}
		return z.parseDatetime(t.Base(), s, zone)
	case KindRow:
		return Null, pgerr.New(pgerr.NotSupported, "input of anonymous composite types is not supported")
	case KindInterval:
		return parseInterval(t, s)
	case KindJSON:
		doc, err := parseDocument(s)
		return NewJSON(doc), err
	case KindArray:
		if t.IsVector() {
			s = "{" + strings.Join(strings.Fields(s), ",") + "}"
		}
		return z.parseArray(t.Elem().Base(), s, zone)
	case KindNull:
		return Null, pgerr.New(pgerr.NotSupported, "the type with OID %d is not supported", t.OID)
	}
	if t.IsEnum() {
		return NewEnum("", s), nil
	}
	switch t {
	case JSON:
		if err := checkJSON(s); err != nil {
			return Null, err
		}
	case NodeTree:
		return Null, pgerr.New(pgerr.NotSupported, "cannot accept a value of type pg_node_tree")
	case Name:
		s = strings.ToValidUTF8(s[:min(len(s), maxNameLen)], "")
	case QChar:
		s = firstByte(s)
	}
	return newString(kind, s), nil
}

// FirstByte returns a text's first byte as a "char".
func FirstByte(s string) Value { return NewText(firstByte(s[:min(1, len(s))])) }

// byteOf returns the byte that the text of a "char" stands for.
func byteOf(s string) byte {
	if s == "" {
		return 0
	}
	if code, err := strconv.ParseUint(s[1:], 8, 9); err == nil && len(s) == 4 && s[0] == '\\' {
		return byte(code)
	}
	return s[0]
}

// firstByte reads a "char". One beyond ASCII is held, as it is shown, as an escape in octal.
func firstByte(s string) string {
	c := uint64(byteOf(s))
	switch {
	case c == 0:
		return ""
	case c >= utf8.RuneSelf:
		return `\` + strconv.FormatUint(c, 8)
	}
	return string(rune(c))
}

// checkText refuses what is not UTF-8, and zero bytes. The key encoding relies on the latter.
func checkText(s string) error {
	if utf8.ValidString(s) && strings.IndexByte(s, 0) < 0 {
		return nil
	}
	bad := strings.IndexFunc(s, func(r rune) bool { return r == 0 || r == utf8.RuneError })
	return pgerr.New("22021", `invalid byte sequence for encoding "UTF8": 0x%02x`, s[bad])
}

func badText(t Type, s string) error {
	return pgerr.New(codeBadText, `invalid input syntax for type %s: "%s"`, t.Base(), s)
}

// IntRange returns the least and the greatest value of a type of KindInt.
func (t Type) IntRange() (least, greatest int64) {
	switch t {
	case Int8:
		return math.MinInt64, math.MaxInt64
	case Int4:
		return math.MinInt32, math.MaxInt32
	case Int2:
		return math.MinInt16, math.MaxInt16
	}
	return 0, math.MaxUint32
}

func parseInt(t Type, s string) (Value, error) {
	n, err := strconv.ParseInt(s, 10, 64)
	if err != nil {
		n, err = strconv.ParseInt(strings.Trim(s, spaces), 10, 64)
	}
	if errors.Is(err, strconv.ErrSyntax) {
		return Null, badText(t, s)
	}
	least, greatest := t.IntRange()
	if least == 0 && n < 0 && n >= math.MinInt32 {
		n = int64(uint32(n))
	}
	if err != nil || n < least || n > greatest {
		return Null, pgerr.New(codeOutOfRange, `value "%s" is out of range for type %s`, s, t)
	}
	return NewInt(n), nil
}

func parseBool(s string) (Value, error) {
	word := strings.ToLower(strings.Trim(s, spaces))
	switch {
	case word == "":
	case word == "1" || word == "on" || strings.HasPrefix("true", word) || strings.HasPrefix("yes", word):
		return NewBool(true), nil
	case word == "0" || word == "of" || word == "off" || strings.HasPrefix("false", word) || strings.HasPrefix("no", word):
		return NewBool(false), nil
	}
	return Null, badText(Bool, s)
}

func parseFloat(t Type, s string) (Value, error) {
	trimmed := strings.Trim(s, spaces)
	f, err := strconv.ParseFloat(trimmed, 8*int(t.Len()))
	if errors.Is(err, strconv.ErrSyntax) || strings.Contains(s, "_") {
		return Null, badText(t, s)
	}
	digits, _, _ := strings.Cut(strings.ToLower(trimmed), "e")
	if underflow := f == 0 && strings.ContainsAny(digits, "123456789"); err != nil || underflow {
		return Null, pgerr.New(codeOutOfRange, `"%s" is out of range for type %s`, s, t)
	}
	if math.IsNaN(f) {
		f = math.Float64frombits(0x7ff8 << 48) // the C library's NaN, not Go's
	}
	return NewFloat(f), nil
}

func parseBytes(s string) (Value, error) {
	if digits, ok := strings.CutPrefix(s, `\x`); ok {
		return ParseHex(digits)
	}
	return ParseEscaped(s)
}

// ParseHex reads a bytea from pairs of hexadecimal digits, with any spaces between the pairs.
func ParseHex(s string) (Value, error) {
	var b []byte
	for run := range strings.FieldsSeq(s) {
		var err error
		if b, err = hex.AppendDecode(b, []byte(run)); err != nil {
			return Null, pgerr.New(codeBadParameter, "invalid hexadecimal data: %s", strings.TrimPrefix(err.Error(), "encoding/hex: "))
		}
	}
	return NewBytes(string(b)), nil
}

// ParseEscaped reads a bytea in the old format, with doubled backslashes and octal escapes.
func ParseEscaped(s string) (Value, error) {
	b := make([]byte, 0, len(s))
	for i := 0; i < len(s); i++ {
		if s[i] != '\\' {
			b = append(b, s[i])
		} else if strings.HasPrefix(s[i:], `\\`) {
			b, i = append(b, '\\'), i+1
		} else if n, err := strconv.ParseUint(s[i+1:min(i+4, len(s))], 8, 8); err == nil && i+4 <= len(s) {
			b, i = append(b, byte(n)), i+3
		} else {
			return Null, pgerr.New(codeBadText, "invalid input syntax for type bytea")
		}
	}
	return NewBytes(string(b)), nil
}

// parseUUID accepts braces, and a hyphen after any group of four digits.
func parseUUID(s string) (Value, error) {
	rest := s
	if len(s) > 2 && s[0] == '{' && s[len(s)-1] == '}' {
		rest = s[1 : len(s)-1]
	}
	var u [16]byte
	for i := 0; i < len(u); i += 2 {
		if i > 0 {
			rest = strings.TrimPrefix(rest, "-")
		}
		if n, _ := hex.Decode(u[i:], []byte(rest[:min(4, len(rest))])); n != 2 {
			return Null, badText(UUID, s)
		}
		rest = rest[4:]
	}
	if rest != "" {
		return Null, badText(UUID, s)
	}
	return NewUUID(u), nil
}
