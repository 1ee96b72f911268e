package catalog

import (
	"slices"
	"strings"
)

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

// Extension returns the one of a name that a database has, or nil.
func (c *Catalog) Extension(database uint32, name string) *Extension {
	return Find(c.Extensions, func(e *Extension) bool { return e.Name == name && e.Database == database })
}

// IsOfFormat11 reports whether the releases before that format lack an extension.
func IsOfFormat11(extension string) bool {
	return !slices.Contains([]string{"plpgsql", "pg_stat_statements", "uuid-ossp", "pgcrypto"}, extension)
}

// KnownExtension says what Tidewater has of one of PostgreSQL's extensions.
type KnownExtension struct {
	Version, Comment string
	// Functions are what follows CREATE FUNCTION.
	Functions []string
}

// KnownExtensions are those that frameworks install for their keys, passwords and indexes. plpgsql is always installed.
// Each has all of PostgreSQL's functions, so that one which Tidewater lacks says so.
var KnownExtensions = map[string]KnownExtension{
	"plpgsql": {"1.0", "PL/pgSQL procedural language", nil},
	// Its views and its function are always in pg_catalog.
	"pg_stat_statements": {"1.10", "track planning and execution statistics of all SQL statements executed", nil},
	// These bring OperatorClasses.
	"btree_gin":  {"1.3", "support for indexing common datatypes in GIN", nil},
	"btree_gist": {"1.7", "support for indexing common datatypes in GiST", nil},
	"pg_trgm": {"1.6", "text similarity measurement and index searching based on trigrams", append([]string{
		"similarity(text, text) RETURNS real IMMUTABLE STRICT RETURN pg_catalog.pg_similarity($1, $2)",
	}, refusing(
		"show_trgm(text) RETURNS text[]", "show_limit() RETURNS real", "set_limit(real) RETURNS real",
		"word_similarity(text, text) RETURNS real", "strict_word_similarity(text, text) RETURNS real",
	)...)},
	"unaccent": {"1.1", "text search dictionary that removes accents", []string{
		"unaccent(text) RETURNS text STABLE STRICT RETURN pg_catalog.pg_unaccent($1)",
	}},
	"uuid-ossp": {"1.1", "generate universally unique identifiers (UUIDs)", []string{
		"uuid_generate_v1() RETURNS uuid RETURN pg_catalog.pg_uuid_of_time()",
		"uuid_generate_v1mc() RETURNS uuid RETURN pg_catalog.pg_uuid_of_time()",
		"uuid_generate_v3(namespace uuid, name text) RETURNS uuid IMMUTABLE STRICT RETURN pg_catalog.pg_uuid_of_name($1, $2, 3)",
		"uuid_generate_v4() RETURNS uuid RETURN pg_catalog.gen_random_uuid()",
		"uuid_generate_v5(namespace uuid, name text) RETURNS uuid IMMUTABLE STRICT RETURN pg_catalog.pg_uuid_of_name($1, $2, 5)",
		"uuid_nil() RETURNS uuid IMMUTABLE RETURN '00000000-0000-0000-0000-000000000000'::uuid",
		"uuid_ns_dns() RETURNS uuid IMMUTABLE RETURN '6ba7b810-9dad-11d1-80b4-00c04fd430c8'::uuid",
		"uuid_ns_url() RETURNS uuid IMMUTABLE RETURN '6ba7b811-9dad-11d1-80b4-00c04fd430c8'::uuid",
		"uuid_ns_oid() RETURNS uuid IMMUTABLE RETURN '6ba7b812-9dad-11d1-80b4-00c04fd430c8'::uuid",
		"uuid_ns_x500() RETURNS uuid IMMUTABLE RETURN '6ba7b814-9dad-11d1-80b4-00c04fd430c8'::uuid",
	}},
	"pgcrypto": {"1.3", "cryptographic functions", append([]string{
		"armor(bytea) RETURNS text IMMUTABLE STRICT RETURN pg_catalog.pg_armor($1)",
		"dearmor(text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_dearmor($1)",
		"crypt(text, text) RETURNS text IMMUTABLE STRICT RETURN pg_catalog.pg_crypt($1, $2)",
		"decrypt(bytea, bytea, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_decrypt($1, $2, '', $3)",
		"decrypt_iv(bytea, bytea, bytea, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_decrypt($1, $2, $3, $4)",
		"digest(bytea, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_digest($1, $2)",
		"digest(text, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_digest(pg_catalog.convert_to($1, 'UTF8'), $2)",
		"encrypt(bytea, bytea, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_encrypt($1, $2, '', $3)",
		"encrypt_iv(bytea, bytea, bytea, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_encrypt($1, $2, $3, $4)",
		"gen_random_bytes(int) RETURNS bytea STRICT RETURN pg_catalog.pg_random_bytes($1)",
		"gen_random_uuid() RETURNS uuid RETURN pg_catalog.gen_random_uuid()",
		"gen_salt(text) RETURNS text STRICT RETURN pg_catalog.pg_salt($1, 0)",
		"gen_salt(text, int) RETURNS text STRICT RETURN pg_catalog.pg_salt($1, $2)",
		"hmac(bytea, bytea, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_hmac($1, $2, $3)",
		"hmac(text, text, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_hmac(pg_catalog.convert_to($1, 'UTF8'), pg_catalog.convert_to($2, 'UTF8'), $3)",
		"pgp_sym_decrypt(bytea, text) RETURNS text IMMUTABLE STRICT RETURN pg_catalog.pg_pgp_open_text($1, $2, '')",
		"pgp_sym_decrypt(bytea, text, text) RETURNS text IMMUTABLE STRICT RETURN pg_catalog.pg_pgp_open_text($1, $2, $3)",
		"pgp_sym_decrypt_bytea(bytea, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_pgp_open($1, $2, '')",
		"pgp_sym_decrypt_bytea(bytea, text, text) RETURNS bytea IMMUTABLE STRICT RETURN pg_catalog.pg_pgp_open($1, $2, $3)",
		"pgp_sym_encrypt(text, text) RETURNS bytea STRICT RETURN pg_catalog.pg_pgp_seal(pg_catalog.convert_to($1, 'UTF8'), $2, '', true)",
		"pgp_sym_encrypt(text, text, text) RETURNS bytea STRICT RETURN pg_catalog.pg_pgp_seal(pg_catalog.convert_to($1, 'UTF8'), $2, $3, true)",
		"pgp_sym_encrypt_bytea(bytea, text) RETURNS bytea STRICT RETURN pg_catalog.pg_pgp_seal($1, $2, '', false)",
		"pgp_sym_encrypt_bytea(bytea, text, text) RETURNS bytea STRICT RETURN pg_catalog.pg_pgp_seal($1, $2, $3, false)",
	}, refusing(
		"armor(bytea, text[], text[]) RETURNS text",
		"pgp_armor_headers(text, OUT key text, OUT value text) RETURNS SETOF record", "pgp_key_id(bytea) RETURNS text",
		"pgp_pub_decrypt(bytea, bytea, text = '', text = '') RETURNS text", "pgp_pub_decrypt_bytea(bytea, bytea, text = '', text = '') RETURNS bytea",
		"pgp_pub_encrypt(text, bytea, text = '') RETURNS bytea", "pgp_pub_encrypt_bytea(bytea, bytea, text = '') RETURNS bytea",
	)...)},
}

// refusing returns functions that raise 0A000.
func refusing(signatures ...string) []string {
	for i, signature := range signatures {
		name, _, _ := strings.Cut(signature, "(")
		signatures[i] += " LANGUAGE plpgsql AS $$BEGIN RAISE feature_not_supported USING MESSAGE = 'the function " + name + " is not supported'; END$$"
	}
	return signatures
}
