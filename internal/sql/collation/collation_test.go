package collation

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

// Indexes store sort keys. If a newer library makes other ones, those indexes lose rows: keep the old tables.
func TestKeysNeverChange(t *testing.T) {
	hash := sha256.New()
	for _, code := range Languages() {
		for _, name := range []string{code + ICUSuffix, code + "_US"} {
			l := Named(name)
			for r := rune(1); r < 0x3000; r += 7 {
				hash.Write([]byte(l.Key(fmt.Sprintf("%c%c %d", r, r+1, r))))
			}
		}
	}
	if got, want := fmt.Sprintf("%x", hash.Sum(nil)[:8]), "32bc3730f4150733"; got != want {
		t.Errorf("the keys hash to %s, want %s", got, want)
	}
}

// The order is what sort prints under glibc 2.36.
func TestTheCLibrarysOrder(t *testing.T) {
	words := strings.Split("$b|1-1|11|a1|aa|a b|a-b|a.b|a/b|ab|Ab|a_c|a  z|b|dek|de la|dela|e|é|f|_x", "|")
	l := Named("en_US.UTF-8")
	for i := 1; i < len(words); i++ {
		if l.Key(words[i-1]) >= l.Key(words[i]) {
			t.Errorf("%q is not before %q", words[i-1], words[i])
		}
	}
}

func FuzzKey(f *testing.F) {
	f.Add("fr-CA-x-icu", "00１２³٣ é\u0301\u0327\U0001F600 -0")
	f.Add("ko_KR", strings.Repeat("한글\u1100\u1161ch", 99))
	f.Fuzz(func(t *testing.T, name, text string) {
		if l := Named(name); l != nil && l.Key(text) == l.Key(text+"\u200b") {
			t.Error("two texts have one key")
		}
	})
}
