package commitlog

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"tidewater/internal/base/wire"
)

// An answer may hold what no row does, such as a value that was decrypted, or a token of which only the hash is stored. It must be in
// the log, to outlast its adjudicator, but only the process that asked ever needs it. So from format 12 it is encrypted, by a key
// which that process draws at its start, and which is never stored. See journal/answers.md.

// AnswerKey is a gateway's.
type AnswerKey [16]byte

// Fields implements wire.Value.
func (k *AnswerKey) Fields(c *wire.Codec) {
	low, high := binary.LittleEndian.Uint64(k[:]), binary.LittleEndian.Uint64(k[8:])
	wire.Fixed(c, &low)
	if wire.Fixed(c, &high); c.Decoding() {
		binary.LittleEndian.PutUint64(k[:], low)
		binary.LittleEndian.PutUint64(k[8:], high)
	}
}

// AnswerCipher is AES in counter mode, without the allocations of cipher.NewCTR. It is for one goroutine at a time.
type AnswerCipher struct {
	block        cipher.Block
	counter, pad [aes.BlockSize]byte
}

// NewAnswerCipher returns that of a key.
func NewAnswerCipher(key AnswerKey) *AnswerCipher {
	block, _ := aes.NewCipher(key[:]) // Only a key's length can be wrong.
	return &AnswerCipher{block: block}
}

// Toggle encrypts a stamped commit's answer, or decrypts one that is Encrypted. The new answer is appended to buf, which it returns.
func (a *AnswerCipher) Toggle(c *Commit, buf []byte) []byte {
	// No two answers have the same timestamp and request. Each has under 2^20 blocks, so its counters are its own.
	const blockBits = 20
	start := len(buf)
	buf = slices.Grow(buf, len(c.Answer))[:start+len(c.Answer)]
	binary.LittleEndian.PutUint64(a.counter[:], uint64(c.Timestamp))
	for at := 0; at < len(c.Answer); at += aes.BlockSize {
		binary.LittleEndian.PutUint64(a.counter[8:], c.Request<<blockBits+uint64(at/aes.BlockSize))
		a.block.Encrypt(a.pad[:], a.counter[:])
		subtle.XORBytes(buf[start+at:], c.Answer[at:], a.pad[:])
	}
	c.Answer, c.Encrypted = slices.Clip(buf[start:]), !c.Encrypted
	return buf
}
