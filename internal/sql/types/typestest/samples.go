// Package typestest holds awkward values of every type, for tests.
package typestest

import (
	"slices"
	"strings"

	"tidewater/internal/sql/types"
)

// Samples returns valid inputs for a type, in the text format. It has none for types that exist only
// for the catalog's sake.
func Samples(t types.Type) []string {
	if t.IsArray() && !t.IsVector() {
		return arraySamples(Samples(t.Elem()))
	}
	var list string
	switch t.Base() {
	case types.Bool:
		list = "t|f"
	case types.Int2:
		list = "0|1|-1|2|7|-10|32767|-32768"
	case types.Int4:
		list = "0|1|-1|2|3|5|12|-3|31|224|225|-256|-257|2024|65536|2147483647|-2147483648"
	case types.Int8:
		list = "0|1|-1|3|10|255|256|4294967296|-4294967297|3037000500|9223372036854775807|-9223372036854775808"
	case types.OID:
		list = "0|23|1043|4294967295"
	case types.Float4:
		list = "0|-0|1|-1.5|2.5|0.1|0.0001|1e6|123456.7|3e38|1e-40|NaN|Infinity|-Infinity"
	case types.Float8:
		list = "0|-0|1|-1|0.5|2.5|-3.5|0.1|3|1000|0.0001|1e-5|1e15|123456789.125|1e308|5e-324|NaN|Infinity|-Infinity"
	case types.Numeric:
		list = "0|0.00|1|1.000|-1|2|0.5|-2.5|1.05|3.14159|10|9999|10000|0.0001|0.00001234|-123456.789|99999999999999999999.99|1e30|NaN|Infinity|-Infinity"
	case types.Text, types.Varchar, types.Name:
		list = `|a|b|ab|abc abc|Hello, World| a |é日本É|%|a%|_b%|%a\|a\%|,|it's|"q"|1|-1|a,b,,c|(a+)(b)?|^[a-c]*$|select|%s-%L|\1x`
	case types.BPChar:
		list = "|a|a  |ab| b|é "
	case types.Bytea:
		list = `|\x00|\x0000|\x0001|\x00ff|\xff|abc|a\\b\001`
	case types.UUID:
		list = "00000000-0000-0000-0000-000000000000|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFF}"
	case types.Date:
		list = "2000-01-01|1999-12-31|2024-02-29|2021-01-03|2023-03-12|0001-01-01|0044-03-15 BC|20000-06-01|infinity|-infinity"
	case types.Timestamp, types.Timestamptz:
		list = "2000-01-01|1999-12-31 23:59:59.999999|2024-01-31 12:30:45.5|2024-02-29T01:02:03+05:30|2023-03-12 02:30|2023-11-05 01:30|" +
			"2023-03-11 12:00|1969-07-20 20:17:40Z|0044-03-15 12:00 BC|290000-01-01|infinity|-infinity"
	case types.Time:
		list = "00:00|24:00|12:30:45.5|23:59:59.999999|1:02:03 pm|04:05:06+02|2024-01-31 06:00|040506"
	case types.Bit, types.Varbit:
		list = "|0|1|10|0110|1011|xA5|100000001|xFFFFFFFF|x8000000000000001"
	case types.XID8:
		list = "0|1|10|19|4294967296|9223372036854775807"
	case types.Snapshot, types.TxidSnapshot:
		list = "1:1:|10:20:|10:20:10,14,14,19"
	case types.LSN:
		list = "0/0|0/1|16/b374D848|FFFFFFFF/FFFFFFFF"
	case types.Inet:
		list = "10.0.0.1|10.0.0.1/8|10.1.2.3/16|10/8|0.0.0.0/0|255.255.255.255|::1|2001:db8::1/32|::ffff:1.2.3.4"
	case types.Cidr:
		list = "10.0.0.0/8|10.1/16|192.168.1|10.0.0.1|2001:db8::/32|::/0"
	case types.Interval:
		list = "0|1 day|24 hours|1 mon|30 days|-1 year 2 mons|1 mon -1 day 00:00:01.5|-00:00:00.000001|36:45:10.25|1.5 weeks|100 days -3 hours|2500 years|178000000 years"
	case types.JSON, types.JSONB:
		list = `null|true|1|1.50|"a"|"é\n\u0001"|[]|{}|[1, "a", null]|[[], [1], {"a": 1}]|["a", "b"]|{"a": 1}|{"ab": null, "b": [1, 2], "a": {"b": "x"}}|{"1": 1e2}`
	default:
		return nil
	}
	return strings.Split(list, "|")
}

func arraySamples(elems []string) []string {
	if elems == nil {
		return nil
	}
	quoted := slices.Clone(elems)
	for i, elem := range elems {
		quoted[i] = `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(elem) + `"`
	}
	first, second := quoted[0], quoted[1]
	return []string{"{}", "{NULL}", "{" + second + "}", "{" + second + "," + quoted[2%len(quoted)] + "}",
		"{" + second + ", NULL," + first + "}", "{" + strings.Join(quoted, ",") + "}"}
}
