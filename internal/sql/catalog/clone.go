package catalog

import "reflect"

// Clone returns a copy that shares nothing with v. Every schema change begins with one of the whole
// catalog, for which encoding and decoding it would take half the change's time.
func Clone[T Catalog | Table](v *T) *T {
	clone := *v
	unshare(reflect.ValueOf(&clone).Elem())
	return &clone
}

// unshare replaces all that v points to by copies. The definitions are plain data, with no cycles.
func unshare(v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			unshare(v.Field(i))
		}
	case reflect.Pointer:
		if !v.IsNil() {
			v.Set(copyOf(v.Elem()).Addr())
		}
	case reflect.Slice:
		if !v.IsNil() {
			v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		}
		for i := range v.Len() {
			unshare(v.Index(i))
		}
	case reflect.Map:
		if !v.IsNil() {
			copied := reflect.MakeMapWithSize(v.Type(), v.Len())
			for key, elem := range v.Seq2() {
				copied.SetMapIndex(key, copyOf(elem))
			}
			v.Set(copied)
		}
	}
}

func copyOf(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	unshare(copied)
	return copied
}
