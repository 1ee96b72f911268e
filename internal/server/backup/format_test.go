package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
)

func sample(t *testing.T, failed error) (file []byte, rows []row) {
	var out bytes.Buffer
	w, err := newWriter(&out, backupFile)
	if err != nil {
		t.Fatal(err)
	}
	err = w.write(headerFrame, &header{format: backupFile.newest, id: 7, cluster: "test", catalog: []byte("{}")})
	for i := range 30 {
		rows = append(rows, row{keys.Append(nil, keys.FirstUserTable, fmt.Append(nil, i)), bytes.Repeat([]byte{byte(i)}, i)})
		if i%10 == 9 {
			err = errors.Join(err, w.write(bodyFrame, &batch{rows[i-9:]}))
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
		"has format 7":           bytes.Replace(whole, []byte("format 6"), []byte("format 7"), 1),
		"partial":                whole[:len(whole)/2],
		"damaged":                append(bytes.Clone(whole), "more"...),
		"the node is stopping":   failed,
	} {
		if _, err := readAll(file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
}

// A backup of format 1 may have a trigger whose function was temporary. It must still restore, but not pass for sound.
func TestCheckFindsAFlawInAnOldBackupsSchema(t *testing.T) {
	c := catalog.Empty()
	table := &catalog.Table{ID: c.NewID(), OID: c.NewOID(), Name: "cards", Namespace: catalog.Namespace{Database: catalog.DefaultDatabaseOID, Schema: catalog.PublicSchema}}
	c.Tables = append(c.Tables, table)
	for _, flawed := range []bool{false, true} {
		if flawed {
			table.Triggers = []*catalog.Trigger{{OID: c.NewOID(), Name: "fill", Function: c.NewOID()}}
		}
		var out, log bytes.Buffer
		w, err := newWriter(&out, backupFile)
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "backup")
		err = errors.Join(w.write(headerFrame, &header{format: 1, catalog: catalog.Encode(c)}), w.finish(nil))
		if err := errors.Join(err, os.WriteFile(path, bytes.Replace(out.Bytes(), []byte("format 6"), []byte("format 1"), 1), 0o600)); err != nil {
			t.Fatal(err)
		}
		if err := Check(t.Context(), fileAt(t, path), &log); (err != nil) != flawed || strings.Contains(log.String(), "trigger fill") != flawed {
			t.Errorf("the check gave %v, and said %q", err, &log)
		}
		if _, _, err := check(t.Context(), fileAt(t, path), &log, func(*batch) {}); err != nil {
			t.Errorf("it cannot be restored: %v", err)
		}
	}
}
