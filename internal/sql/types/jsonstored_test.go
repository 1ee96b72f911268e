package types

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidewater/internal/sql/fail"
)

var awkwardKeys = []string{"", "a", "ab", "b", "é", `a"`, `a": `, `a\`, "\n", "{", ", "}

func randomDocument(random *rand.Rand, shape Shape, depth int) *Document {
	key := func() string { return awkwardKeys[random.IntN(len(awkwardKeys))] }
	fields, elems := map[string]*Document{}, []*Document(nil)
	for i := random.IntN(6); shape >= JSONArray && depth > 0 && i > 0; i-- {
		elems = append(elems, randomDocument(random, Shape(random.IntN(6)), depth-1))
		fields[key()] = elems[len(elems)-1]
	}
	switch shape {
	case JSONObject:
		return ObjectDocument(fields)
	case JSONArray:
		return ArrayDocument(elems)
	case JSONString:
		return scalarDocument(NewText(key() + key() + key()))
	}
	scalars := []string{"null", "true", "false", "0", "-1.50", "1e50", "9223372036854775808"}
	return fail.Must(parseDocument(scalars[random.IntN(len(scalars))]))
}

func TestStoredJSONAnswersAsItsDocumentDoes(t *testing.T) {
	random, replaced := rand.New(rand.NewPCG(5, 6)), 0
	same := func(stored Value, want *Document) bool {
		return bytes.Equal(appendField(nil, stored), appendField(nil, NewJSON(want))) && Identical(stored, NewJSON(want)) && stored.Size() > want.size()/2
	}
	for range 20_000 {
		d, key := randomDocument(random, JSONObject, 3), awkwardKeys[random.IntN(len(awkwardKeys))]
		stored, _ := readStoredJSON(appendField(nil, NewJSON(d)))
		if got, want := stored.JSONField(key), d.Field(key); (got == nil) != (want == nil) || got != nil && !got.identical(want) || !same(stored, d) {
			t.Fatalf("%q of %s is %+v", key, d.AppendText(nil), got)
		}
		field := randomDocument(random, Shape(random.IntN(6)), 1)
		if got, ok := stored.ReplaceJSONField(key, field); ok {
			if replaced++; d.Field(key) == nil || !same(got, d.With(key, field)) || Identical(got, stored) != field.identical(d.Field(key)) {
				t.Fatalf("%s with %q as %s is %s", d.AppendText(nil), key, field.AppendText(nil), got.appendJSON(nil))
			}
		}
	}
	if replaced < 1000 {
		t.Errorf("only %d fields were replaced in their texts", replaced)
	}
}

func TestDamagedStoredJSONGivesAtWorstAnError(t *testing.T) {
	random, errors := rand.New(rand.NewPCG(7, 8)), 0
	for range 20_000 {
		const damage = "{}[]\", :\\\xff"
		field := appendField(nil, NewJSON(randomDocument(random, JSONObject, 2)))
		field[random.IntN(len(field))] = damage[random.IntN(len(damage))]
		stored, rest := readStoredJSON(field)
		if rest != nil && fail.Try(func() {
			stored.ReplaceJSONField("a", scalarDocument(Null))
			stored.JSONField("a")
			stored.JSON()
		}) != nil {
			errors++
		}
	}
	if errors < 5000 {
		t.Errorf("only %d were found damaged", errors)
	}
}
