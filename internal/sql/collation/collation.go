// Package collation orders text by the rules of a language.
//
// It does so only by turning a text into a sort key, whose bytes compare as the text should. The planner
// puts the key in the text's place wherever order or equality is wanted, so that sorts, hashes, indexes and
// stores need know nothing of collations.
package collation

import (
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/cases"
	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"tidewater/internal/base/pgerr"
)

// Rules say how texts compare. The zero Rules compare bytes.
type Rules struct {
	// Locale is a BCP 47 tag, as Parse returns it.
	Locale string `json:",omitempty"`
	// Nondeterministic lets texts be equal whose bytes differ. Otherwise the bytes break ties.
	Nondeterministic bool `json:",omitempty"`
}

// Linguistic reports whether the order is other than that of bytes.
func (r Rules) Linguistic() bool { return r.Locale != "" }

const (
	// MaxText bounds a text whose key is made, since that cannot be cancelled and takes several times its size.
	MaxText = 1 << 20
	// workPerByte is the nanoseconds that a key takes for each byte of an awkward text.
	workPerByte = 400
)

// Work estimates the nanoseconds that the key of a text of some size takes.
func Work(size int) int { return workPerByte * min(size, MaxText) }

// ErrTooLong is the error of passing MaxText.
var ErrTooLong = pgerr.New(pgerr.LimitExceeded, "a text may have %d MiB to be compared by a language's collation", MaxText>>20)

// options are the keywords of a tag that are heeded, with their values. An empty list allows any.
var options = map[string][]string{
	"co": nil, "ks": {"level1", "level2", "level3", "level4", "identic"}, "ka": {"noignore", "shifted"},
	"kb": {"true", "false"}, "kc": {"true", "false"}, "kn": {"true", "false"}, "kk": {"true", "false"}, "kf": {"false"},
}

// olderSpellings turns ICU's own form of a locale, such as de@collation=phonebook, into a tag.
var olderSpellings = strings.NewReplacer(
	"@", "-u-", ";", "-", "_", "-", "collation=", "co-", "phonebook", "phonebk", "traditional", "trad",
	"colstrength=", "ks-", "primary", "level1", "secondary", "level2", "tertiary", "level3", "quaternary", "level4", "identical", "identic",
	"colalternate=", "ka-", "colbackwards=", "kb-", "colcaselevel=", "kc-", "colnumeric=", "kn-", "colcasefirst=", "kf-", "yes", "true")

// Parse returns the tag for a locale of ICU's or the C library's, or "" for one that goes by bytes.
func Parse(locale string) (string, error) {
	name := strings.ToLower(locale)
	for _, encoding := range []string{".utf8", ".utf-8"} {
		name = strings.TrimSuffix(name, encoding)
	}
	switch {
	case name == "c" || name == "posix":
		return "", nil
	case name == "" || name[0] == '@':
		name = "und" + name
	}
	tag, err := language.Parse(olderSpellings.Replace(name))
	if err != nil {
		return "", pgerr.New(pgerr.NotSupported, "the locale %q is not supported", locale)
	}
	extension, _ := tag.Extension('u')
	for _, keyword := range extension.Tokens() {
		if len(keyword) != 2 {
			continue
		}
		allowed, known := options[keyword]
		value := tag.TypeForKey(keyword)
		if value == "" { // A keyword alone means true.
			value = "true"
			tag, _ = tag.SetTypeForKey(keyword, value)
		}
		if !known || allowed != nil && !slices.Contains(allowed, value) {
			return "", pgerr.New(pgerr.NotSupported, "the collation setting %s-%s is not supported", keyword, value)
		}
	}
	return tag.String(), nil
}

// Languages returns the tags of the languages that have rules of their own, or are known to need none.
func Languages() (tags []string) {
	for _, tag := range collate.Supported() {
		base, _, _ := tag.Raw()
		tags = append(tags, base.String())
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}

// Sorter makes the keys of one collation. It is safe for concurrent use.
type Sorter struct {
	rules Rules
	// collators has *collator, which cannot be shared.
	collators sync.Pool
}

type collator struct {
	*collate.Collator
	buffer collate.Buffer
}

// Sorter returns the sorter for linguistic rules.
func (r Rules) Sorter() *Sorter {
	s := &Sorter{rules: r}
	s.collators.New = func() any { return &collator{Collator: collate.New(language.Make(r.Locale))} }
	return s
}

// Key returns the sort key of a text. Indexes store these, so they must never change.
func (s *Sorter) Key(text string) (string, error) {
	if len(text) > MaxText {
		return "", ErrTooLong
	}
	c := s.collators.Get().(*collator)
	defer s.collators.Put(c)
	c.buffer.Reset()
	key := string(c.KeyFromString(&c.buffer, text))
	if s.rules.Nondeterministic {
		return key, nil
	}
	return key + "\x00\x00" + text, nil
}

// Upper returns a text in the capitals of the rules' language, or of ASCII if they have none.
func (r Rules) Upper(text string) string {
	if !r.Linguistic() {
		return shiftASCII(text, 'a', 'A')
	}
	return cases.Upper(language.Make(r.Locale)).String(text)
}

// Lower is the opposite of Upper.
func (r Rules) Lower(text string) string {
	if !r.Linguistic() {
		return shiftASCII(text, 'A', 'a')
	}
	return cases.Lower(language.Make(r.Locale)).String(text)
}

// Title returns a text with a capital at the start of each word, and nowhere else.
func (r Rules) Title(text string) string {
	if r.Linguistic() {
		return cases.Title(language.Make(r.Locale)).String(text)
	}
	title, inWord := []byte(r.Lower(text)), false
	for i, b := range title {
		isLetter := 'a' <= b && b <= 'z'
		if isLetter && !inWord {
			title[i] -= 'a' - 'A'
		}
		inWord = isLetter || '0' <= b && b <= '9'
	}
	return string(title)
}

func shiftASCII(text string, from, to rune) string {
	return strings.Map(func(r rune) rune {
		if from <= r && r < from+26 {
			return r - from + to
		}
		return r
	}, text)
}
