package pgcrypto

import (
	"bytes"
	"compress/flate"
	"compress/zlib"
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"io"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/sql/fail"
)

// This file has the part of OpenPGP (RFC 4880) that pgp_sym_encrypt writes: a packet that says how the key comes from the
// passphrase, and one of data that is encrypted by AES and ends with its own hash.

// The tags of packets.
const (
	tagPassphrase = 3
	tagCompressed = 8
	tagUnchecked  = 9
	tagLiteral    = 11
	tagEncrypted  = 18
	tagHash       = 19
)

const (
	aes128, aes256     = 7, 9
	zipped, zlibbed    = 1, 2
	iteratedAndSalted  = 3
	sha1ID, saltSize   = 2, 8
	codedCount         = 0x70 // 128 KiB are hashed, which is within what PostgreSQL chooses
	checkedPrefixSize  = aes.BlockSize + 2
	maxDecompressed    = 64 << 20
	hashWorkPerByte    = 3
	inflateWorkPerByte = 10
	deflateWorkPerByte = 50
	deflatePiece       = 4 << 10 // which takes milliseconds at worst
)

var (
	pgpCiphers = map[string]byte{"aes": aes128, "aes128": aes128, "aes192": aes128 + 1, "aes256": aes256}
	pgpHashes  = map[byte]crypto.Hash{1: crypto.MD5, sha1ID: crypto.SHA1, 8: crypto.SHA256, 9: crypto.SHA384, 10: crypto.SHA512}
	hashHeader = []byte{0xc0 | tagHash, 20}
)

type pgpOptions struct {
	cipher      byte
	compression int
	level       int
}

func readOptions(text string) pgpOptions {
	options := pgpOptions{cipher: aes128, level: flate.DefaultCompression}
	for option := range strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return r == ',' }) {
		name, value, _ := strings.Cut(strings.Join(strings.Fields(option), ""), "=")
		n, err := strconv.Atoi(value)
		switch {
		case name == "cipher-algo" && pgpCiphers[value] != 0:
			options.cipher = pgpCiphers[value]
		case name == "compress-algo" && err == nil && n >= 0 && n <= zlibbed:
			options.compression = n
		case name == "compress-level" && err == nil && n >= 0 && n <= flate.BestCompression:
			options.level = n
		case slices.Contains([]string{"s2k-mode=3", "s2k-digest-algo=sha1", "disable-mdc=0", "sess-key=0", "convert-crlf=0", "unicode-mode=0"}, name+"="+value):
		default:
			fail.Unsupported("the PGP option %q", strings.TrimSpace(option))
		}
	}
	return options
}

// Seal is pgp_sym_encrypt, or pgp_sym_encrypt_bytea if the data is no text.
func Seal(env Env, data []byte, isText bool, passphrase, optionText string) []byte {
	options, format := readOptions(optionText), byte('b')
	if isText {
		format = 't'
	}
	inner := packet(tagLiteral, []byte{format, 0, 0, 0, 0, 0}, data) // with no file name and no time
	if options.compression != 0 && options.level != 0 {
		inner = packet(tagCompressed, []byte{byte(options.compression)}, options.compress(env, inner))
	}
	header := slices.Concat([]byte{4, options.cipher, iteratedAndSalted, sha1ID}, env.Random(saltSize), []byte{codedCount})
	prefix := env.Random(aes.BlockSize)
	plain := slices.Concat(prefix, prefix[aes.BlockSize-2:], inner, hashHeader)
	plain = append(plain, Sum(crypto.SHA1, plain)...)
	feedBack(keyOf(env, header, passphrase), plain, true)
	return append(packet(tagPassphrase, header), packet(tagEncrypted, []byte{1}, plain)...)
}

func (o pgpOptions) compress(env Env, data []byte) []byte {
	var out bytes.Buffer
	var w io.WriteCloser = fail.Must(flate.NewWriter(&out, o.level))
	if o.compression == zlibbed {
		w = fail.Must(zlib.NewWriterLevel(&out, o.level))
	}
	for piece := range slices.Chunk(data, deflatePiece) {
		env.Spend(deflateWorkPerByte * len(piece))
		fail.Must(w.Write(piece))
	}
	fail.If(w.Close())
	return out.Bytes()
}

// Open undoes Seal, and reports whether the data is text.
func Open(env Env, message []byte, passphrase, optionText string) (data []byte, isText bool) {
	readOptions(optionText) // The message says how it was made.
	tag, header, rest := nextPacket(message)
	requireIntact(tag == tagPassphrase)
	key := keyOf(env, header, passphrase)
	tag, body, _ := nextPacket(rest)
	if tag == tagUnchecked {
		fail.Unsupported("a PGP message that was made with disable-mdc")
	}
	requireIntact(tag == tagEncrypted && len(body) > 1+checkedPrefixSize+len(hashHeader)+crypto.SHA1.Size() && body[0] == 1)
	plain := body[1:]
	feedBack(key, plain, false)
	hashed := len(plain) - crypto.SHA1.Size()
	requireIntact(subtle.ConstantTimeCompare(Sum(crypto.SHA1, plain[:hashed]), plain[hashed:]) == 1)

	if tag, body, _ = nextPacket(plain[checkedPrefixSize : hashed-len(hashHeader)]); tag == tagCompressed {
		tag, body, _ = nextPacket(decompress(env, body))
	}
	const timeSize = 4
	requireIntact(tag == tagLiteral && len(body) >= 2 && len(body) >= 2+int(body[1])+timeSize)
	return body[2+int(body[1])+timeSize:], body[0] != 'b'
}

func requireIntact(ok bool) {
	if !ok {
		fail.With(badData, "Wrong key or corrupt data")
	}
}

func decompress(env Env, body []byte) []byte {
	requireIntact(len(body) > 0)
	r, err := flate.NewReader(bytes.NewReader(body[1:])), error(nil)
	if body[0] == zlibbed {
		r, err = zlib.NewReader(bytes.NewReader(body[1:]))
	} else if body[0] != zipped {
		fail.Unsupported("a PGP message with the compression %d", body[0])
	}
	requireIntact(err == nil)
	data, err := io.ReadAll(io.LimitReader(r, maxDecompressed+1))
	if env.Spend(inflateWorkPerByte * len(data)); len(data) > maxDecompressed {
		fail.With("54000", "a PGP message may hold %d MiB once it is decompressed", maxDecompressed>>20)
	}
	requireIntact(err == nil)
	return data
}

// keyOf derives the key, as the body of a passphrase's packet says.
func keyOf(env Env, header []byte, passphrase string) cipher.Block {
	if passphrase == "" {
		fail.With(badData, "the passphrase may not be empty")
	}
	requireIntact(len(header) >= 4 && header[0] == 4)
	algorithm, hash := header[1], pgpHashes[header[3]]
	if algorithm < aes128 || algorithm > aes256 || header[2] != iteratedAndSalted || hash == 0 || len(header) != 4+saltSize+1 {
		fail.Unsupported("a PGP message with a cipher other than AES, with sess-key, or with an s2k-mode other than 3,")
	}
	input, coded := slices.Concat(header[4:4+saltSize], []byte(passphrase)), header[4+saltSize]
	count, size := max((16+int(coded&15))<<(coded>>4+6), len(input)), 16+8*int(algorithm-aes128)
	repeated := bytes.Repeat(input, 1+(4<<10)/len(input))
	var key []byte
	for zeros := 0; len(key) < size; zeros++ {
		h := hash.New()
		h.Write(make([]byte, zeros))
		for left := count; left > 0; left -= len(repeated) {
			env.Spend(hashWorkPerByte * len(repeated))
			h.Write(repeated[:min(left, len(repeated))])
		}
		key = h.Sum(key)
	}
	return fail.Must(aes.NewCipher(key[:size]))
}

// feedBack applies the mode CFB in place, from an IV of zeros.
func feedBack(key cipher.Block, data []byte, encrypt bool) {
	var last, stream [aes.BlockSize]byte
	for block := range slices.Chunk(data, aes.BlockSize) {
		key.Encrypt(stream[:], last[:])
		copy(last[:], block)
		if subtle.XORBytes(block, block, stream[:]); encrypt {
			copy(last[:], block)
		}
	}
}

func packet(tag byte, parts ...[]byte) []byte {
	body, header := slices.Concat(parts...), []byte{0xc0 | tag}
	if len(body) < 192 {
		return append(append(header, byte(len(body))), body...)
	}
	return append(binary.BigEndian.AppendUint32(append(header, 255), uint32(len(body))), body...)
}

// nextPacket reads both the old form of a header and the new, in which a body may come in pieces.
func nextPacket(data []byte) (tag byte, body, rest []byte) {
	take := func(n int) (taken []byte) {
		requireIntact(n <= len(data))
		taken, data = data[:n], data[n:]
		return taken
	}
	number := func(size int) (n int) {
		for _, b := range take(size) {
			n = n<<8 | int(b)
		}
		return n
	}
	first := take(1)[0]
	requireIntact(first&0x80 != 0)
	if first&0x40 == 0 {
		size := len(data)
		if first&3 != 3 {
			size = number(1 << (first & 3))
		}
		body = take(size)
		return first >> 2 & 15, body, data
	}
	for more := true; more; {
		size := number(1)
		switch more = size >= 224 && size < 255; {
		case more:
			size = 1 << (size & 31)
		case size == 255:
			size = number(4)
		case size >= 192:
			size = (size-192)<<8 + number(1) + 192
		}
		body = append(body, take(size)...)
	}
	return first & 63, body, data
}
