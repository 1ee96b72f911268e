// Package collation orders text by the rules of a language.
//
// It does so only by turning a text into a sort key, whose bytes compare as the text should. The planner puts the
// key in the text's place wherever order is wanted, so that sorts, indexes and stores need know nothing of collations.
package collation

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// ICUSuffix follows the locale in the name of one of ICU's collations.
const ICUSuffix = "-x-icu"

// weighed is how many bytes of a text the language's rules are applied to. It bounds the time that a key takes, and its size in an index.
const weighed = 512

// Language is a collation that does not go by bytes. It is safe for concurrent use.
type Language struct {
	// Name is that of the collation.
	Name string
	Tag  language.Tag
	// ICU says that case is changed by the language's rules too, and not letter by letter.
	ICU bool
	// collators has *collator, which cannot be shared.
	collators sync.Pool
}

type collator struct {
	*collate.Collator
	buffer collate.Buffer
}

var (
	icuName  = regexp.MustCompile(`^([a-z]{2,3}(?:-[A-Z][a-z]{3})?(?:-[A-Z]{2}|-[0-9]{3})?)` + ICUSuffix + `$`)
	libcName = regexp.MustCompile(`^([a-z]{2,3}_[A-Z]{2})(?i:\.utf-?8)?$`)
)

// Named returns the collation of a name such as sv-x-icu or en_US.UTF-8, or nil if there is none.
func Named(name string) *Language {
	l, settings := &Language{Name: name, ICU: true}, ""
	match := icuName.FindStringSubmatch(name)
	if match == nil { // The C library passes over spaces and punctuation, unless nothing else differs.
		match, l.ICU, settings = libcName.FindStringSubmatch(name), false, "-u-ka-shifted-ks-level4"
	}
	if match == nil {
		return nil
	}
	locale := strings.ReplaceAll(match[1], "_", "-")
	if code, _, _ := strings.Cut(locale, "-"); code == "nb" { // The library does not find its rules, which are those of Nynorsk.
		locale = "nn"
	}
	tag, err := language.Parse(locale + settings)
	if base, _, _ := tag.Raw(); err != nil || !slices.Contains(Languages(), base.String()) {
		return nil
	}
	l.Tag, l.collators.New = tag, func() any { return &collator{Collator: collate.New(tag)} }
	return l
}

// Languages returns the codes of the languages that have a collation.
var Languages = sync.OnceValue(func() (codes []string) {
	for _, tag := range collate.Supported() {
		base, _, _ := tag.Raw()
		codes = append(codes, base.String())
	}
	codes = append(codes, "de", "en", "ga", "id", "it", "ms", "nl", "pt", "sw") // which need no rules of their own
	slices.Sort(codes)
	return slices.Compact(codes)
})

// Work estimates the nanoseconds that the key of a text of some size takes.
func Work(size int) int { return 200 * min(size, weighed) }

// Key returns the sort key of a text. Only equal texts have equal keys. Indexes store these, so they must never change.
func (l *Language) Key(text string) string {
	end := min(len(text), weighed)
	for end > 0 && end < len(text) && !utf8.RuneStart(text[end]) {
		end--
	}
	c := l.collators.Get().(*collator)
	defer l.collators.Put(c)
	c.buffer.Reset()
	return string(c.KeyFromString(&c.buffer, text[:end])) + "\x00\x00" + text
}
