package system

import (
	"crypto"
	"crypto/hmac"
	"encoding/binary"
	"strings"
	"unicode/utf8"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/pgcrypto"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// These are what the functions of catalog.KnownExtensions call.

// cryptoCall is a call's arguments, and its pgcrypto.Env.
type cryptoCall struct{ *exec.Frame }

func (c cryptoCall) text(i int) string  { return c.Slots[i].Text() }
func (c cryptoCall) bytes(i int) []byte { return []byte(c.text(i)) }

// Random draws from the transaction's generator, so that every attempt gets the same. That is ChaCha8, with a secret seed.
func (c cryptoCall) Random(n int) (out []byte) {
	for len(out) < n {
		out = binary.LittleEndian.AppendUint64(out, c.Builtin.Random())
	}
	return out[:n]
}

// cryptoFunction defines one whose result is text, bytea or uuid.
func cryptoFunction(name, volatility string, result types.Type, compute func(c cryptoCall) []byte, args ...types.Type) plan.Native {
	const workPerByte = 3
	n := scalar(name, result, func(f *exec.Frame) types.Value {
		for _, arg := range f.Slots[:len(args)] {
			f.Spend(workPerByte * arg.Size())
		}
		switch out := compute(cryptoCall{f}); result {
		case types.Text:
			return f.Made(types.NewText(string(out)))
		case types.UUID:
			return types.NewUUID([16]byte(out))
		default:
			return f.Made(types.NewBytes(string(out)))
		}
	}, args...)
	n.Volatility = volatility
	return n
}

func extensionFunctions() []plan.Native {
	const immutable, volatile = "immutable", "volatile"
	text, bytea := types.Text, types.Bytea
	cipherOf := func(c cryptoCall) pgcrypto.Cipher { return pgcrypto.NewCipher(c.text(3), c.bytes(1), c.bytes(2)) }
	return []plan.Native{
		cryptoFunction("pg_digest", immutable, bytea, func(c cryptoCall) []byte { return pgcrypto.Sum(pgcrypto.Hash(c.text(1)), c.bytes(0)) }, bytea, text),
		cryptoFunction("pg_hmac", immutable, bytea, func(c cryptoCall) []byte {
			h := hmac.New(pgcrypto.Hash(c.text(2)).New, c.bytes(1))
			h.Write(c.bytes(0))
			return h.Sum(nil)
		}, bytea, bytea, text),
		cryptoFunction("pg_armor", immutable, text, func(c cryptoCall) []byte { return pgcrypto.Armor(c.bytes(0)) }, bytea),
		cryptoFunction("pg_dearmor", immutable, bytea, func(c cryptoCall) []byte { return pgcrypto.Dearmor(c.text(0)) }, text),
		cryptoFunction("pg_random_bytes", volatile, bytea, randomBytes, types.Int4),
		cryptoFunction("pg_salt", volatile, text, func(c cryptoCall) []byte { return []byte(pgcrypto.Salt(c, c.text(0), int(c.Slots[1].Int()))) }, text, types.Int4),
		cryptoFunction("pg_crypt", immutable, text, func(c cryptoCall) []byte { return []byte(pgcrypto.Crypt(c, c.text(0), c.text(1))) }, text, text),
		cryptoFunction("pg_encrypt", immutable, bytea, func(c cryptoCall) []byte { return cipherOf(c).Encrypt(c.bytes(0)) }, bytea, bytea, bytea, text),
		cryptoFunction("pg_decrypt", immutable, bytea, func(c cryptoCall) []byte { return cipherOf(c).Decrypt(c.bytes(0)) }, bytea, bytea, bytea, text),
		cryptoFunction("pg_pgp_seal", volatile, bytea, func(c cryptoCall) []byte {
			return pgcrypto.Seal(c, c.bytes(0), c.Slots[3].Bool(), c.text(1), c.text(2))
		}, bytea, text, text, types.Bool),
		cryptoFunction("pg_pgp_open", immutable, bytea, func(c cryptoCall) []byte {
			data, _ := pgcrypto.Open(c, c.bytes(0), c.text(1), c.text(2))
			return data
		}, bytea, text, text),
		cryptoFunction("pg_pgp_open_text", immutable, text, openText, bytea, text, text),
		cryptoFunction("pg_uuid_of_name", immutable, types.UUID, uuidOfName, types.UUID, text, types.Int4),
		cryptoFunction("pg_uuid_of_time", volatile, types.UUID, uuidOfTime),
	}
}

func randomBytes(c cryptoCall) []byte {
	const most = 1024
	n := int(c.Slots[0].Int())
	if n < 1 || n > most {
		fail.With("39000", "Length not in range: use 1 to %d", most)
	}
	return c.Random(n)
}

func openText(c cryptoCall) []byte {
	data, isText := pgcrypto.Open(c, c.bytes(0), c.text(1), c.text(2))
	if !isText {
		fail.With("39000", "Not text data")
	}
	if !utf8.Valid(data) || strings.Contains(string(data), "\x00") {
		fail.With("22021", `invalid byte sequence for encoding "UTF8"`)
	}
	return data
}

// uuidOfName makes one of version 3 or 5.
func uuidOfName(c cryptoCall) []byte {
	version, algorithm := byte(c.Slots[2].Int()), crypto.SHA1
	if version == 3 {
		algorithm = crypto.MD5
	}
	return asUUID(pgcrypto.Sum(algorithm, c.bytes(0), c.bytes(1)), version)
}

// uuidOfTime makes one of version 1. Its node is random, and so marked as a multicast address.
func uuidOfTime(c cryptoCall) []byte {
	const ticksBefore1970 = 0x01b21dd213814000 // of 100 ns, since 1582
	ticks := uint64(c.Builtin.ClockTime()/1000*10 + ticksBefore1970)
	id := binary.BigEndian.AppendUint32(nil, uint32(ticks))
	id = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(id, uint16(ticks>>32)), uint16(ticks>>48))
	id = append(id, c.Random(8)...)
	id[10] |= 1
	return asUUID(id, 1)
}

func asUUID(id []byte, version byte) []byte {
	id[6], id[8] = id[6]&0x0f|version<<4, id[8]&0x3f|0x80
	return id[:16]
}
