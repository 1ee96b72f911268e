package types

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQuickReadOfADatetimeAgreesWithTheGeneralOne(t *testing.T) {
	const alphabet = "0123456789-+:. TZ"
	shown := []string{"2024-02-29", "0001-12-31 23:59:59", "2024-01-01 00:00:00.5+00", "1999-10-09 19:09:50.123456-15"}
	offsetOf := func(f *datetimeFields) (seconds int) {
		_, seconds = time.Unix(0, 0).In(f.zone).Zone()
		f.zone = nil
		return seconds
	}
	random, zone, quick := rand.New(rand.NewPCG(1, 1)), time.FixedZone("", 60), 0
	for range 50_000 {
		text := []byte(shown[random.IntN(len(shown))])
		for range random.IntN(3) {
			at, c := random.IntN(len(text)), alphabet[random.IntN(len(alphabet))]
			text = slices.Replace(text, at, at+random.IntN(2), []byte{c}[:random.IntN(2)]...)
		}
		got, want := datetimeFields{zone: zone}, datetimeFields{zone: zone}
		if !got.readShown(string(text)) {
			continue
		}
		quick++
		if ok, err := want.readAny(string(text)); !ok || err != nil || offsetOf(&got) != offsetOf(&want) || got != want {
			t.Fatalf("%q gave %+v, want %+v (%t, %v)", text, got, want, ok, err)
		}
	}
	if quick < 10_000 {
		t.Errorf("only %d texts were read quickly", quick)
	}
}
