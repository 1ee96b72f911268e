package sqltest

import "testing"

// A dump writes the defaults and the checks inside the CREATE TABLE.
func TestNewTableMayNameItselfInALiteral(t *testing.T) {
	c := tidewater(t)
	c.must("SET search_path = ''", "CREATE TABLE public.log (source regclass DEFAULT 'public.log'::regclass, other regclass CHECK (other <> 'public.log'::regclass))",
		"ALTER TABLE public.log RENAME TO diary")
	c.gives("INSERT INTO public.diary DEFAULT VALUES RETURNING source", "| public.diary |")
	c.gives("INSERT INTO public.diary (other) VALUES ('public.diary')", "ERROR 23514")
	c.gives("CREATE TABLE public.t (source regclass DEFAULT 'public.none'::regclass)", "ERROR 42P01")
	c.must("DROP TABLE public.diary")
}
