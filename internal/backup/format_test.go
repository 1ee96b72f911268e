package backup

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"tidewater/internal/keys"
)

func sample(t *testing.T, failed error) (file []byte, rows []row) {
	var out bytes.Buffer
	w, err := newWriter(&out)
	if err != nil {
		t.Fatal(err)
	}
	err = w.write(headerFrame, &header{id: 7, cluster: "test", catalog: []byte("{}")})
	for i := range 30 {
		rows = append(rows, row{keys.Append(nil, keys.FirstUserTable, fmt.Append(nil, i)), bytes.Repeat([]byte{byte(i)}, i)})
		if i%10 == 9 {
			err = errors.Join(err, w.write(batchFrame, &batch{rows[i-9:]}))
		}
	}
	if err := errors.Join(err, w.finish(failed)); err != nil {
		t.Fatal(err)
	}
	return out.Bytes(), rows
}

func readAll(file []byte) (rows []row, err error) {
	_, err = read(bytes.NewReader(file), func(b *batch) error { rows = append(rows, b.rows...); return nil })
	return rows, err
}

func TestNoDamageGoesUnseen(t *testing.T) {
	file, want := sample(t, nil)
	if got, err := readAll(file); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("a whole backup gave %d rows, and %v", len(got), err)
	}
	for size := range file {
		if _, err := readAll(file[:size]); err == nil {
			t.Errorf("the first %d of %d bytes pass for a backup", size, len(file))
		}
	}
	for bit := range 8 * len(file) {
		damaged := bytes.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		// A few bits of a Zstandard stream are hints or padding, and change nothing.
		if got, err := readAll(damaged); err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("a flip of bit %d changes the rows, unseen", bit)
		}
	}
}

func TestRefusalsSayWhy(t *testing.T) {
	whole, _ := sample(t, nil)
	failed, _ := sample(t, errors.New("the node is stopping"))
	for want, file := range map[string][]byte{
		"not a Tidewater backup": []byte("-- PostgreSQL database dump\n"),
		"has format 2":           bytes.Replace(whole, []byte("format 1"), []byte("format 2"), 1),
		"partial":                whole[:len(whole)/2],
		"damaged":                append(bytes.Clone(whole), "more"...),
		"the node is stopping":   failed,
	} {
		if _, err := readAll(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
}
