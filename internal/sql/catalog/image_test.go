package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
)

// scramble makes one change somewhere within a value. It knows no field, so it covers those that are added later.
func scramble(v reflect.Value, random *rand.Rand) {
	switch v.Kind() {
	case reflect.Struct:
		scramble(v.Field(random.IntN(v.NumField())), random)
	case reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		scramble(v.Elem(), random)
	case reflect.Slice:
		if v.Len() == 0 || random.IntN(4) == 0 {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			scramble(v.Index(v.Len()-1), random)
		} else {
			scramble(v.Index(random.IntN(v.Len())), random)
		}
	case reflect.Map:
		if v.IsNil() {
			v.Set(reflect.MakeMap(v.Type()))
		}
		key, elem := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		scramble(key, random)
		scramble(elem, random)
		v.SetMapIndex(key, elem)
	case reflect.String:
		v.SetString(fmt.Sprint("s\n", random.IntN(100)))
	case reflect.Bool:
		v.SetBool(!v.Bool())
	default:
		if v.CanInt() {
			v.SetInt(v.Int() + 1)
		} else {
			v.SetUint(v.Uint() + 1)
		}
	}
}

func TestImageThatFollowsAnotherIsAsIfMadeAnew(t *testing.T) {
	random, public := rand.New(rand.NewPCG(1, 2)), Namespace{DefaultDatabaseOID, PublicSchema}
	c := Empty()
	for i := range 8 {
		c.Tables = append(c.Tables, &Table{OID: uint32(i), Namespace: public, Name: fmt.Sprint("t", i), Columns: []Column{{Name: "n", Type: types.Int4}}})
	}
	written, read := NewImage(c), NewImage(c)
	for step := range 400 {
		before, edited, text := written, Clone(written.Catalog), Encode(written.Catalog)
		switch at := random.IntN(len(edited.Tables)); {
		case step%100 == 99:
			edited.Tables = slices.Delete(edited.Tables, at, at+1)
			edited.Tables = slices.Insert(edited.Tables, 0, &Table{Namespace: public, Name: fmt.Sprint("u", step)})
		case step%10 == 9:
			scramble(reflect.ValueOf(edited.Databases[0].Schemas[0]), random)
		case step%2 == 0:
			scramble(reflect.ValueOf(edited.Tables[at]), random)
		default:
			scramble(reflect.ValueOf(edited), random)
		}
		written = written.Next(edited)
		_, row, _ := bytes.Cut(written.row("v"), []byte{0})
		var err error
		if read, err = (Stored{encoded: row}).Image(read); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(Encode(before.Catalog), text) {
			t.Fatalf("step %d has changed the version before it", step)
		}
		anew := NewImage(edited)
		for _, m := range []*Image{written, read} {
			if !bytes.Equal(Encode(m.Catalog), Encode(edited)) || m.Digests.Changed(anew.Digests) != nil {
				t.Fatalf("after step %d the image has another catalog, or other digests", step)
			}
		}
		if same := bytes.Equal(marshal(before.Catalog.Tables), marshal(edited.Tables)); !same && before.Digests.Changed(written.Digests) == nil {
			t.Fatalf("step %d has changed a table, and no definition", step)
		}
	}
}

func TestChangeOfOneTableLeavesTheOthersShared(t *testing.T) {
	c := Empty()
	for i := range 200 {
		t := &Table{Name: fmt.Sprint("t", i)}
		for n := range 20 {
			t.Columns = append(t.Columns, Column{Name: fmt.Sprint("c", n), Type: types.Int4})
		}
		c.Tables = append(c.Tables, t)
	}
	before := NewImage(c)
	c = Clone(before.Catalog)
	c.Tables[7].Comment = "changed"
	after := before.Next(c)
	for i, table := range after.Catalog.Tables {
		if shared := table == before.Catalog.Tables[i]; shared == (i == 7) {
			t.Errorf("table %d is shared: %v", i, shared)
		}
	}
	want := []keys.Definition{RelationName("t7").Anywhere(0), RelationName("t7").In(Namespace{})}
	slices.Sort(want)
	if changed := before.Digests.Changed(after.Digests); !slices.Equal(changed, want) {
		t.Errorf("these definitions have changed: %v", changed)
	}
	if row := after.row("v"); len(row) > after.Size()/10 {
		t.Errorf("a catalog of %d bytes is stored in %d", after.Size(), len(row))
	}
}
