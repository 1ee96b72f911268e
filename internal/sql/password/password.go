// Package password makes and checks SCRAM-SHA-256 verifiers, in the form that PostgreSQL stores.
// A verifier proves a password without revealing it, and cannot be used to log in.
package password

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
)

// Mechanism is the name of the SASL mechanism, with which a verifier also begins.
const Mechanism = "SCRAM-SHA-256"

const (
	iterations = 4096
	saltLen    = 16
	// maxIterations bounds the work that a verifier made elsewhere can cause.
	maxIterations = 1 << 15
)

// Verifier is what a server keeps of a password.
type Verifier struct {
	credentials scram.StoredCredentials
	// others are of further passwords that it takes. They share the salt, since a client is told that before it shows which it has.
	others []scram.StoredCredentials
}

// New returns a verifier of the password, with a new salt. It takes the others too, but not once it has been encoded.
func New(password string, others ...string) Verifier {
	salt := make([]byte, saltLen)
	rand.Read(salt)
	factors := scram.KeyFactors{Salt: string(salt), Iters: iterations}
	v := derive(password, factors)
	for _, other := range others {
		v.others = append(v.others, derive(other, factors).credentials)
	}
	return v
}

func derive(password string, factors scram.KeyFactors) Verifier {
	client, _ := scram.SHA256.NewClientUnprepped("", prepare(password), "") // It cannot fail.
	credentials, err := client.GetStoredCredentialsWithError(factors)
	if err != nil {
		return Decoy(nil, "")
	}
	return Verifier{credentials: credentials}
}

// Stretch derives a key from a password, as slowly as a verifier, so that it gives a guesser no short cut.
func Stretch(password string) [sha256.Size]byte {
	return [sha256.Size]byte(derive(password, scram.KeyFactors{Salt: "decoy", Iters: iterations}).credentials.ServerKey)
}

// Decoy returns a verifier that no password matches. Its salt is always the same for a secret and a
// user, so that a stranger cannot tell which users exist.
func Decoy(secret []byte, user string) Verifier {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(user))
	keys := make([]byte, sha256.Size)
	rand.Read(keys)
	return Verifier{credentials: scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(mac.Sum(nil)[:saltLen]), Iters: iterations},
		StoredKey:  keys, ServerKey: keys,
	}}
}

// Encode returns the verifier as the catalog stores it.
func (v Verifier) Encode() string {
	c, encode := v.credentials, base64.StdEncoding.EncodeToString
	return fmt.Sprintf("%s$%d:%s$%s:%s", Mechanism, c.Iters, encode([]byte(c.Salt)), encode(c.StoredKey), encode(c.ServerKey))
}

// Decode reads what Encode or a PostgreSQL client has written.
func Decode(text string) (v Verifier, ok bool) {
	var fields []string
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '$' || r == ':' }) {
		if fields = append(fields, field); len(fields) > 5 {
			break
		}
	}
	if len(fields) != 5 || fields[0] != Mechanism {
		return v, false
	}
	var parts [3][]byte
	for i := range parts {
		var err error
		if parts[i], err = base64.StdEncoding.DecodeString(fields[2+i]); err != nil {
			return v, false
		}
	}
	iters, err := strconv.Atoi(fields[1])
	v.credentials = scram.StoredCredentials{KeyFactors: scram.KeyFactors{Salt: string(parts[0]), Iters: iters}, StoredKey: parts[1], ServerKey: parts[2]}
	return v, err == nil && iters > 0 && iters <= maxIterations && len(parts[1]) == sha256.Size && len(parts[2]) == sha256.Size
}

// Matches checks a password that has been given in the clear.
func (v Verifier) Matches(password string) bool {
	given := derive(password, v.credentials.KeyFactors).credentials
	return slices.ContainsFunc(v.all(), func(c scram.StoredCredentials) bool { return hmac.Equal(given.StoredKey, c.StoredKey) })
}

func (v Verifier) all() []scram.StoredCredentials {
	return append([]scram.StoredCredentials{v.credentials}, v.others...)
}

// Exchange is the server's side of a SCRAM exchange. It has a conversation for each password, which say the
// same until the client's proof tells them apart.
type Exchange []*scram.ServerConversation

// Challenge starts an Exchange.
func (v Verifier) Challenge() (exchange Exchange) {
	nonce := rand.Text()
	for _, c := range v.all() {
		server, _ := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return c, nil }) // it cannot fail
		exchange = append(exchange, server.WithNonceGenerator(func() string { return nonce }).NewConversation())
	}
	return exchange
}

// Step answers the client's next message.
func (e Exchange) Step(message string) (reply string, err error) {
	for i, conversation := range e {
		if its, failure := conversation.Step(message); i == 0 || failure == nil {
			reply, err = its, failure
		}
	}
	return reply, err
}

// Valid reports whether the client has proved a password.
func (e Exchange) Valid() bool { return slices.ContainsFunc(e, (*scram.ServerConversation).Valid) }
