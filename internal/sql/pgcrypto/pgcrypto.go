// Package pgcrypto has the computations of PostgreSQL's extension of that name, in its formats. The ciphers and
// the hashes are Go's. Errors are raised through package fail.
package pgcrypto

import (
	"bytes"
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	_ "crypto/md5" // for crypto.MD5, as are the others for theirs
	_ "crypto/sha1"
	_ "crypto/sha256"
	_ "crypto/sha512"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
)

const (
	badArgument pgerr.Code = "22023"
	badData     pgerr.Code = "39000"
)

// Env is what the statement lends a computation.
type Env interface {
	// Random returns bytes that nobody can guess.
	Random(n int) []byte
	// Spend is told of work in about nanoseconds, and may end the computation by a panic.
	Spend(work int)
}

var hashes = map[string]crypto.Hash{
	"md5": crypto.MD5, "sha1": crypto.SHA1, "sha224": crypto.SHA224, "sha256": crypto.SHA256, "sha384": crypto.SHA384, "sha512": crypto.SHA512,
}

// Hash returns the algorithm that digest and hmac know by a name.
func Hash(name string) crypto.Hash {
	h := hashes[strings.ToLower(name)]
	if h == 0 {
		fail.With(badArgument, "Cannot use %q: No such hash algorithm", name)
	}
	return h
}

// Sum returns the hash of some parts.
func Sum(algorithm crypto.Hash, parts ...[]byte) []byte {
	h := algorithm.New()
	for _, part := range parts {
		h.Write(part)
	}
	return h.Sum(nil)
}

// Cipher is that of encrypt and decrypt, with its key.
type Cipher struct {
	block           cipher.Block
	iv              []byte
	chained, padded bool
}

// NewCipher reads a name such as aes-cbc/pad:pkcs. As in PostgreSQL, a key or an IV of another length is filled with zeros, or cut.
func NewCipher(name string, key, iv []byte) Cipher {
	algorithm, padding, _ := strings.Cut(strings.ToLower(name), "/")
	algorithm, mode, _ := strings.Cut(algorithm, "-")
	switch algorithm {
	case "aes", "rijndael":
	case "bf", "blowfish", "des", "des3", "3des", "cast5":
		fail.Unsupported("the cipher %s (use aes)", algorithm)
	default:
		mode = "unknown"
	}
	if mode != "" && mode != "cbc" && mode != "ecb" || padding != "" && padding != "pad:pkcs" && padding != "pad:none" {
		fail.With(badArgument, "Cannot use %q: No such cipher algorithm", name)
	}
	keySize := min(max(16, (len(key)+7)/8*8), 32)
	return Cipher{fail.Must(aes.NewCipher(fitted(key, keySize))), fitted(iv, aes.BlockSize), mode != "ecb", padding != "pad:none"}
}

func fitted(data []byte, size int) []byte {
	out := make([]byte, size)
	copy(out, data)
	return out
}

// Encrypt overwrites data.
func (c Cipher) Encrypt(data []byte) []byte {
	if n := aes.BlockSize - len(data)%aes.BlockSize; c.padded {
		data = append(data, bytes.Repeat([]byte{byte(n)}, n)...)
	}
	c.apply(data, cipher.NewCBCEncrypter, c.block.Encrypt)
	return data
}

// Decrypt overwrites data.
func (c Cipher) Decrypt(data []byte) []byte {
	c.apply(data, cipher.NewCBCDecrypter, c.block.Decrypt)
	if !c.padded {
		return data
	}
	n := 0
	if len(data) > 0 {
		n = int(data[len(data)-1])
	}
	if n == 0 || n > aes.BlockSize || !bytes.HasSuffix(data, bytes.Repeat([]byte{byte(n)}, n)) {
		fail.With(badData, "decrypt error: the key is wrong, or the data is corrupt")
	}
	return data[:len(data)-n]
}

func (c Cipher) apply(data []byte, chain func(cipher.Block, []byte) cipher.BlockMode, single func(dst, src []byte)) {
	if len(data)%aes.BlockSize != 0 {
		fail.With(badData, "the data is not a multiple of the cipher's block size, %d bytes", aes.BlockSize)
	}
	if c.chained {
		chain(c.block, c.iv).CryptBlocks(data, data)
		return
	}
	for ; len(data) > 0; data = data[aes.BlockSize:] {
		single(data, data)
	}
}
