package catalog

// Extension is one of KnownExtensions, installed in a schema. Its members are functions.
type Extension struct {
	Namespace
	OID     uint32
	Name    string
	Owner   string
	Comment string `json:",omitempty"`
}

// Object returns the extension as one, on which nothing can be granted.
func (e *Extension) Object() Object {
	return Object{"extension", e.Name, e.OID, &e.Namespace, &e.Owner, new(Grants)}
}

// KnownExtension says what Tidewater has of one of PostgreSQL's extensions.
type KnownExtension struct {
	Version, Comment string
	// Functions are what follows CREATE FUNCTION.
	Functions []string
}

// KnownExtensions are those that frameworks install for their keys. plpgsql is always installed.
var KnownExtensions = map[string]KnownExtension{
	"plpgsql": {"1.0", "PL/pgSQL procedural language", nil},
	"uuid-ossp": {"1.1", "generate universally unique identifiers (UUIDs)", []string{
		"uuid_generate_v4() RETURNS uuid RETURN pg_catalog.gen_random_uuid()",
		"uuid_nil() RETURNS uuid IMMUTABLE RETURN '00000000-0000-0000-0000-000000000000'::uuid",
	}},
	"pgcrypto": {"1.3", "cryptographic functions", []string{
		"digest(bytea, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_digest($1, $2)",
		"digest(text, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_digest(pg_catalog.convert_to($1, 'UTF8'), $2)",
		"gen_random_uuid() RETURNS uuid RETURN pg_catalog.gen_random_uuid()",
	}},
}
