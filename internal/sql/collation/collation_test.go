package collation

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"unicode/utf8"
)

// Indexes store sort keys. If a newer library makes other ones, those indexes lose rows: keep the old tables.
func TestKeysNeverChange(t *testing.T) {
	hash := sha256.New()
	for _, locale := range append(Languages(), "und-u-ks-level2", "en-u-kn-true", "de-u-co-phonebk", "und-u-ka-shifted") {
		sorter := Rules{Locale: locale}.Sorter()
		for r := rune(1); r < 0x5000; r += 7 {
			key, err := sorter.Key(fmt.Sprintf("%c%c %d", r, r+1, r))
			if err != nil {
				t.Fatal(err)
			}
			hash.Write([]byte(key))
		}
	}
	if got, want := fmt.Sprintf("%x", hash.Sum(nil)[:8]), "0f1fd6040cb4a1e2"; got != want {
		t.Errorf("the keys hash to %s, want %s", got, want)
	}
}

// A client chooses both the settings and the text.
func FuzzKey(f *testing.F) {
	f.Add("en-u-kn-ka-shifted-kb-kc", "00１２³٣ é\u0301\u0327\U0001F600 -0")
	f.Add("ko@collation=search;colStrength=identical", "한글\u1100\u1161ch")
	f.Fuzz(func(t *testing.T, locale, text string) {
		tag, err := Parse(locale)
		if err != nil || tag == "" || !utf8.ValidString(text) {
			return
		}
		sorter := Rules{Locale: tag}.Sorter()
		key, _ := sorter.Key(text)
		if longer, _ := sorter.Key(text + "\u0301"); key == longer {
			t.Error("two texts have one deterministic key")
		}
	})
}
