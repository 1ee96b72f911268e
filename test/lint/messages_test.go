package lint

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"reflect"
	"strings"
	"testing"
	"unsafe"

	"tidewater/internal/base/wire"
	_ "tidewater/internal/server/node" // It imports every package that has messages.
	"tidewater/internal/transport"
)

// A message that was recorded in a format must still be read in full, and be written back the same. So no field can come or
// go without a new format. Only a kind that has no record is sampled, which leaves names and uncoded fields free to change.
func TestGoldenMessages(t *testing.T) {
	const path = "testdata/messages"
	old, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	recorded := map[string]string{}
	for line := range strings.Lines(string(old)) {
		name, encoded, _ := strings.Cut(strings.TrimSpace(line), ":")
		recorded[name] = strings.TrimSpace(encoded)
	}
	var lines bytes.Buffer
	for format := wire.Spoken.Oldest; format <= wire.Spoken.Newest; format++ {
		for kind := range math.MaxUint8 + 1 {
			name, message := fmt.Sprintf("format %d, kind %d", format, kind), newMessage(kind)
			encoded, known := recorded[name]
			switch {
			case message == nil && known:
				t.Errorf("%s is no message any more. Unless that format has been released, remove its line from test/lint/%s", name, path)
			case message == nil:
				continue
			case !known && os.Getenv("GOLDEN") == "add":
				encoded = hex.EncodeToString(sample(kind, format))
			}
			data, _ := hex.DecodeString(encoded)
			if decoded := newMessage(kind); decoded != nil && (format.Decode(data, decoded) != nil || !bytes.Equal(format.Append(nil, decoded), data)) {
				t.Errorf("%T (%s) has another layout than in test/lint/%s. If that format has been released, see docs/internals/formats.md. "+
					"Otherwise remove its line, and run: GOLDEN=add go test ./test/lint -run Golden", message, name, path)
			}
			fmt.Fprintf(&lines, "%s: %s\n", name, encoded)
		}
	}
	if os.Getenv("GOLDEN") == "add" && !t.Failed() {
		if err := os.WriteFile(path, lines.Bytes(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// newMessage returns an empty message of a kind, or nil. It has an envelope make one, which ends just after the kind.
func newMessage(kind int) wire.Value {
	packet, format := new(transport.Packet), wire.Spoken.Newest
	sent := wire.Append(nil, &transport.Envelope{Format: format, Message: packet})
	const kindSize = 1
	c := wire.Encoder(sent[:len(sent)-len(format.Append(nil, packet))-kindSize])
	wire.Int(&c, &kind)
	var received transport.Envelope
	_ = wire.Decode(c.Buffer(), &received) // The message's own fields are missing.
	return received.Message
}

// sample returns an encoding in which no part is left out. It tries fillers until one meets what the decoder requires.
func sample(kind int, format wire.Format) []byte {
	for number := 1; number < 10; number++ {
		for length := 2; length > 0; length-- {
			message := newMessage(kind)
			filler{format, number, length}.fill(reflect.ValueOf(message).Elem(), 0)
			if data := format.Append(nil, message); format.Decode(data, newMessage(kind)) == nil {
				return data
			}
		}
	}
	return nil
}

// filler gives every integer one value, and every list one length.
type filler struct {
	format         wire.Format
	number, length int
}

func (f filler) fill(v reflect.Value, depth int) {
	const maxDepth = 12
	v = reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem() // Most fields are not exported.
	switch kind := v.Kind(); {
	case depth > maxDepth:
	case v.Type() == reflect.TypeOf(f.format):
		v.Set(reflect.ValueOf(f.format))
	case v.CanInt():
		v.SetInt(int64(f.number))
	case v.CanUint():
		v.SetUint(uint64(f.number))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString("text")
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem(), depth+1)
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		v.Set(reflect.MakeSlice(v.Type(), 8, 8)) // That is long enough for a key.
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), f.length, f.length))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			f.fill(v.Index(i), depth+1)
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			f.fill(v.Field(i), depth+1)
		}
	}
}
