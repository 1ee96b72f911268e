package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"golang.zx2c4.com/wireguard/replay"
)

// A datagram is a flow's ID, a number that the flow never uses twice, and a packet under AES-GCM. The ID and
// the number together are the nonce, so neither can be changed.
const (
	idSize, sealHeader = 4, 12
	sealOverhead       = sealHeader + 16
	// A key seals 2^keyBits datagrams, which is within the limit that RFC 9001 gives for AES-GCM.
	keyBits = 23
)

// flowID names one direction of a stream. That of the packets is even, and that of the acknowledgements is the next.
type flowID uint32

// keys derives a flow's keys from the secret of its connection.
type keys struct {
	id     flowID
	secret []byte
	// cached has an even generation and an odd one, so datagrams may be reordered across a change.
	cached [2]generation
}

type generation struct {
	number uint64
	aead   cipher.AEAD
}

func (k *keys) of(number uint64) cipher.AEAD {
	wanted := number >> keyBits
	g := &k.cached[wanted%2]
	if g.aead == nil || g.number != wanted {
		key := must(hkdf.Key(sha256.New, k.secret, nil, fmt.Sprint("tidewater datagrams ", k.id, wanted), 16))
		*g = generation{wanted, must(cipher.NewGCM(must(aes.NewCipher(key))))}
	}
	return g.aead
}

// must is for calls that fail only on arguments that are constants here.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// sealer is the sending end of a flow.
type sealer struct {
	keys
	next  uint64
	nonce [sealHeader]byte
}

// seal appends a datagram to buf.
func (s *sealer) seal(buf, plain []byte) []byte {
	binary.LittleEndian.PutUint32(s.nonce[:], uint32(s.id))
	binary.LittleEndian.PutUint64(s.nonce[idSize:], s.next)
	aead := s.of(s.next)
	s.next++
	return aead.Seal(append(buf, s.nonce[:]...), s.nonce[:], plain, nil)
}

// Drop is a reason to ignore a datagram.
type Drop uint8

// The reasons. A datagram that was cut short or damaged is Forged, unless too little is left even to check.
const (
	notDropped Drop = iota
	// Stray datagrams are of no stream: a stranger's, or the last of a connection that has ended.
	Stray
	Forged
	Replayed
	Malformed
	drops
)

// Drops lists the reasons.
var Drops = []Drop{Stray, Forged, Replayed, Malformed}

func (d Drop) String() string { return [...]string{"", "stray", "forged", "replayed", "malformed"}[d] }

// opener is the receiving end of a flow.
type opener struct {
	keys
	seen replay.Filter
	// Of the first numbered datagrams, arrived have been opened.
	numbered, arrived int
}

// open decrypts, in place, a datagram of at least sealOverhead bytes.
func (o *opener) open(datagram []byte) ([]byte, Drop) {
	nonce, sealed := datagram[:sealHeader], datagram[sealHeader:]
	number := binary.LittleEndian.Uint64(nonce[idSize:])
	const reach = 1 << (keyBits - 1)
	from := &o.keys
	switch {
	case number >= uint64(o.numbered)+reach:
		// Weeks of probes may have been blocked. The key is not kept, or a forger could push out the one in use.
		from = &keys{id: o.id, secret: o.secret}
	case number+reach < uint64(o.numbered):
		return nil, Replayed
	}
	plain, err := from.of(number).Open(sealed[:0], nonce, sealed, nil)
	if err != nil {
		return nil, Forged
	}
	if !o.seen.ValidateCounter(number, math.MaxInt64) {
		return nil, Replayed
	}
	o.numbered, o.arrived = max(o.numbered, int(number)+1), o.arrived+1
	return plain, notDropped
}
