// Package wiretest holds stored records to the bytes that they have always had.
package wiretest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tidewater/internal/base/wire"
)

// Golden checks a sample of a record in each format from first to this release's. The bytes in testdata/golden must be
// its encoding, and must decode to a value that has the same. With GOLDEN=add in the environment, those that are missing are recorded.
func Golden(t *testing.T, name string, first wire.Format, sample func(wire.Format) wire.Value) {
	t.Helper()
	path := filepath.Join("testdata", "golden", name)
	recorded, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	for format := first; format <= wire.Spoken.Newest; format++ {
		value := sample(format)
		encoded := format.Append(nil, value)
		prefix := fmt.Sprintf("format %d: ", format)
		line := prefix + hex.EncodeToString(encoded) + "\n"
		switch {
		case strings.Contains(string(recorded), line):
		case strings.Contains(string(recorded), prefix) || os.Getenv("GOLDEN") != "add":
			t.Errorf("%s lacks the line\n%sIf that format has been released, the record must not change. Otherwise remove its line, and run this with GOLDEN=add.", path, line)
		default:
			recorded = append(recorded, line...)
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, recorded, 0o644)); err != nil {
				t.Fatal(err)
			}
		}
		decoded := reflect.New(reflect.TypeOf(value).Elem()).Interface().(wire.Value)
		if err := format.Decode(encoded, decoded); err != nil || !bytes.Equal(format.Append(nil, decoded), encoded) {
			t.Errorf("%s in format %d decodes to %+v, with %v", name, format, decoded, err)
		}
	}
}

// Always returns a sample that is the same in every format.
func Always(value wire.Value) func(wire.Format) wire.Value {
	return func(wire.Format) wire.Value { return value }
}
