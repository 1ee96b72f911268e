package pgcrypto

import (
	"cmp"
	"crypto"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	//lint:ignore SA1019 Blowfish is a poor cipher for data, but bcrypt is made of it.
	"golang.org/x/crypto/blowfish"

	"tidewater/internal/sql/fail"
)

const (
	minCost, usualCost, maxCost = 4, 6, 31
	bcryptRoundWork             = 80_000
	md5Rounds                   = 1000
	md5Digits                   = "./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
)

var (
	bcryptDigits = base64.NewEncoding("./ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789").WithPadding(base64.NoPadding)
	bcryptSalt   = regexp.MustCompile(`^\$2a\$([0-9]{2})\$([./A-Za-z0-9]{22})`)
)

// Salt is gen_salt. rounds is 0 for the usual number.
func Salt(env Env, kind string, rounds int) string {
	switch kind = strings.ToLower(kind); {
	case kind == "des" || kind == "xdes":
		fail.Unsupported("a password hashed by %s (use bf)", kind)
	case kind == "md5" && rounds != 0 && rounds != md5Rounds:
		fail.With(badArgument, "gen_salt: Incorrect number of rounds")
	case kind == "md5":
		salt := env.Random(8)
		for i, b := range salt {
			salt[i] = md5Digits[b%64]
		}
		return "$1$" + string(salt)
	case kind != "bf":
		fail.With(badArgument, "gen_salt: Unknown salt algorithm")
	case rounds != 0 && (rounds < minCost || rounds > maxCost):
		fail.With(badArgument, "gen_salt: Incorrect number of rounds")
	}
	return fmt.Sprintf("$2a$%02d$%s", cmp.Or(rounds, usualCost), bcryptDigits.EncodeToString(env.Random(16)))
}

// Crypt hashes a password in the way that a salt, or an earlier hash, says.
func Crypt(env Env, password, salt string) string {
	if rest, ok := strings.CutPrefix(salt, "$1$"); ok {
		rest, _, _ = strings.Cut(rest, "$")
		return md5Crypt(env, []byte(password), []byte(rest[:min(len(rest), 8)]))
	}
	if !strings.HasPrefix(salt, "$2a$") && len(salt) >= 2 {
		fail.Unsupported("a salt that begins with neither $2a$ nor $1$")
	}
	parts, cost := bcryptSalt.FindStringSubmatch(salt), 0
	if parts != nil {
		cost = fail.Must(strconv.Atoi(parts[1]))
	}
	if cost < minCost || cost > maxCost {
		fail.With(badArgument, "invalid salt")
	}
	return bcrypt(env, password, cost, fail.Must(bcryptDigits.DecodeString(parts[2])))
}

// bcrypt is here since Go's own takes no given salt, and cannot be stopped.
func bcrypt(env Env, password string, cost int, salt []byte) string {
	const maxKey = 72
	key := []byte((password[:min(len(password), maxKey)] + "\x00"))
	c := fail.Must(blowfish.NewSaltedCipher(key, salt))
	for range uint64(1) << cost {
		env.Spend(bcryptRoundWork)
		blowfish.ExpandKey(key, c)
		blowfish.ExpandKey(salt, c)
	}
	hash := []byte("OrpheanBeholderScryDoubt")
	for i := range 64 * len(hash) / blowfish.BlockSize {
		block := hash[i*blowfish.BlockSize%len(hash):]
		c.Encrypt(block, block)
	}
	return fmt.Sprintf("$2a$%02d$%s%s", cost, bcryptDigits.EncodeToString(salt), bcryptDigits.EncodeToString(hash[:len(hash)-1]))
}

// md5Crypt is the scheme $1$ of Unix.
func md5Crypt(env Env, password, salt []byte) string {
	h, other := crypto.MD5.New(), Sum(crypto.MD5, password, salt, password)
	fmt.Fprintf(h, "%s$1$%s", password, salt)
	for n := len(password); n > 0; n -= len(other) {
		h.Write(other[:min(n, len(other))])
	}
	for n := len(password); n > 0; n >>= 1 {
		if n&1 != 0 {
			h.Write([]byte{0})
		} else {
			h.Write(password[:1])
		}
	}
	sum := h.Sum(nil)
	for i := range md5Rounds {
		env.Spend(500 + 6*len(password))
		parts := [][]byte{sum, salt, password, password}
		if i%2 != 0 {
			parts[0], parts[3] = password, sum
		}
		if i%3 == 0 {
			parts[1] = nil
		}
		if i%7 == 0 {
			parts[2] = nil
		}
		sum = Sum(crypto.MD5, parts...)
	}
	out := fmt.Appendf(nil, "$1$%s$", salt)
	for _, group := range [][]int{{0, 6, 12}, {1, 7, 13}, {2, 8, 14}, {3, 9, 15}, {4, 10, 5}, {11}} {
		bits := 0
		for _, i := range group {
			bits = bits<<8 | int(sum[i])
		}
		for range len(group) + 1 {
			out, bits = append(out, md5Digits[bits%64]), bits/64
		}
	}
	return string(out)
}
