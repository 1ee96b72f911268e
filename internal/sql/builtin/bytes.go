package builtin

import (
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/types"
)

func init() {
	bytea, text, n := types.Bytea, types.Text, types.Int4
	operators.add("||", bytea, joining(types.NewBytes), bytea, bytea)
	functions.add("length octet_length", n, byteLength, bytea)
	functions.addAbsent("length", bytea, types.Name)
	functions.add("bit_length", n, bitLength, bytea)
	functions.add("position", n, func(s, part value) value { return newInt(indexOf(s.Text(), part.Text()) + 1) }, bytea, bytea)
	functions.addOptional("substring substr", bytea, func(_ Env, args []value) (value, error) {
		s := args[0].Text()
		from, to, err := substringBounds(args)
		return types.NewBytes(s[min(from, len(s)):min(to, len(s))]), err
	}, 2, bytea, n, n)

	for _, t := range []typ{text, bytea} {
		functions.add("md5", text, func(s value) value { return types.NewText(hex.EncodeToString(digest(md5.New, s))) }, t)
	}
	for name, newHash := range map[string]func() hash.Hash{"sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New} {
		functions.add(name, bytea, func(s value) value { return types.NewBytes(string(digest(newHash, s))) }, bytea)
	}

	functions.add("encode", text, encode, bytea, text)
	functions.add("decode", bytea, decode, text, text)
	functions.add("convert_to", bytea, func(_ Env, s, encoding value) (value, error) {
		return types.NewBytes(s.Text()), checkEncoding(encoding.Text())
	}, text, types.Name)
	functions.add("convert_from", text, func(_ Env, s, encoding value) (value, error) {
		if err := checkEncoding(encoding.Text()); err != nil {
			return null, err
		}
		return types.ParseText(text, s.Text(), nil)
	}, bytea, types.Name)

	functions.add("gen_random_uuid", types.UUID, randomUUID).volatile()
}

func randomUUID(env Env, _ []value) (value, error) {
	var u [16]byte
	binary.BigEndian.PutUint64(u[:], env.Random())
	binary.BigEndian.PutUint64(u[8:], env.Random())
	u[6], u[8] = u[6]&0x0f|0x40, u[8]&0x3f|0x80 // version 4, variant 1
	return types.NewUUID(u), nil
}

func digest(newHash func() hash.Hash, s value) []byte {
	h := newHash()
	h.Write([]byte(s.Text()))
	return h.Sum(nil)
}

func checkEncoding(name string) error {
	if !strings.EqualFold(strings.ReplaceAll(name, "-", ""), "utf8") {
		return pgerr.New(pgerr.NotSupported, "the encoding %q is not supported: use UTF8", name)
	}
	return nil
}

func unknownEncoding(name value) error {
	return pgerr.New(codeBadParameter, "unrecognized encoding: %q", name.Text())
}

func encode(_ Env, data, encoding value) (value, error) {
	b := []byte(data.Text())
	var out []byte
	switch strings.ToLower(encoding.Text()) {
	case "hex":
		out = hex.AppendEncode(nil, b)
	case "base64":
		const bytesPerLine = 57
		for ; len(b) >= bytesPerLine; b = b[bytesPerLine:] {
			out = append(base64.StdEncoding.AppendEncode(out, b[:bytesPerLine]), '\n')
		}
		out = base64.StdEncoding.AppendEncode(out, b)
	case "escape":
		for _, c := range b {
			switch {
			case c == 0 || c >= 0x80:
				out = append(out, '\\', '0'+c>>6, '0'+c>>3&7, '0'+c&7)
			case c == '\\':
				out = append(out, c, c)
			default:
				out = append(out, c)
			}
		}
	default:
		return null, unknownEncoding(encoding)
	}
	return types.NewText(string(out)), checkLen(len(out))
}

func decode(_ Env, text, encoding value) (value, error) {
	switch strings.ToLower(encoding.Text()) {
	case "hex":
		return types.ParseHex(text.Text())
	case "escape":
		return types.ParseEscaped(text.Text())
	case "base64":
		var digits strings.Builder
		digits.Grow(len(text.Text()))
		for run := range strings.FieldsSeq(text.Text()) {
			digits.WriteString(run)
		}
		b, err := base64.StdEncoding.DecodeString(digits.String())
		if err != nil {
			return null, pgerr.New(codeBadParameter, "invalid base64 sequence: %v", err)
		}
		return types.NewBytes(string(b)), nil
	}
	return null, unknownEncoding(encoding)
}
