package builtin

import "tidewater/internal/sql/types"

// A type's send function gives its binary format, which applications hash, or cut into identifiers.
func init() {
	for name, t := range map[string]typ{
		"boolsend": types.Bool, "int2send": types.Int2, "int4send": types.Int4, "int8send": types.Int8, "oidsend": types.OID,
		"float4send": types.Float4, "float8send": types.Float8, "numeric_send": types.Numeric,
		"textsend": types.Text, "varcharsend": types.Varchar, "bpcharsend": types.BPChar, "namesend": types.Name, "charsend": types.QChar,
		"byteasend": types.Bytea, "uuid_send": types.UUID, "inet_send": types.Inet, "cidr_send": types.Cidr,
		"date_send": types.Date, "time_send": types.Time, "timestamp_send": types.Timestamp, "timestamptz_send": types.Timestamptz,
		"interval_send": types.Interval, "json_send": types.JSON, "jsonb_send": types.JSONB,
		"array_send": anyArray, "record_send": types.Record,
	} {
		functions.add(name, types.Bytea, func(args []typ) any {
			return func(_ Env, v value) (value, error) {
				data := types.AppendBinary(nil, args[0], v)
				return types.NewBytes(string(data)), checkLen(len(data))
			}
		}, t)
	}
	// These may hold an enum, whose labels can be changed.
	for _, name := range []string{"array_send", "record_send"} {
		functions[name][0].stable()
	}
}
