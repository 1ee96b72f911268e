package workload

import (
	_ "embed"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"tidewater/internal/harness/workload/app"
)

// Tiered is Peak on other types and with another price, so it shares Peak's schedule, record and audit. Those
// count in numbers and cents, and this file translates.

// TieredSchema holds its tables and functions.
//
//go:embed tiered.sql
var TieredSchema string

const (
	textOID    = pgtype.TextOID
	numericOID = pgtype.NumericOID
	keyDigits  = 10
)

var tieredStatements = func() [opCount]pgproto3.Parse {
	all := statements
	all[opTap].ParameterOIDs = []uint32{int8OID, textOID, textOID}
	all[opTopUp].ParameterOIDs = []uint32{int8OID, textOID, textOID, numericOID}
	all[opTransfer].ParameterOIDs = all[opTopUp].ParameterOIDs
	all[opInspect].ParameterOIDs = []uint32{textOID, textOID}
	all[opRead].ParameterOIDs = []uint32{textOID}
	return all
}()

// rebate is what a tap is let off, given its account's balance.
func rebate(takings int64) int64 { return takings % 300_00 / 100_00 * 5 }

// appendKey appends an id as a text key. The zeros make it sort as the number does.
func appendKey(text []byte, id int64) []byte {
	var digits [keyDigits]byte
	for i := keyDigits - 1; i >= 0; i-- {
		digits[i], id = '0'+byte(id%10), id/10
	}
	return append(text, digits[:]...)
}

// keyLiteral is an id in SQL, for a column of either type.
func keyLiteral(id int64) string { return "'" + string(appendKey(nil, id)) + "'" }

// cents is the SQL for a column of money as a bigint.
func (d Dataset) cents(column string) string {
	if d.Tiered {
		return fmt.Sprintf("(100 * %s)::bigint", column)
	}
	return column
}

func appendMoney(text []byte, cents int64) []byte { return app.AppendText(text, app.Cents(cents)) }

// A numeric's binary format is four words, and then digits in base 10,000.
const numericBase, numericMinus = 10_000, 0x4000

// appendNumeric appends a positive amount of less than 10,000.00.
func appendNumeric(b []byte, cents int64) []byte {
	for _, word := range [...]int64{2, 0, 0, 2, cents / 100, cents % 100 * 100} {
		b = binary.BigEndian.AppendUint16(b, uint16(word))
	}
	return b
}

func numericCents(b []byte) (cents int64) {
	word := func(i int) int64 { return int64(int16(binary.BigEndian.Uint16(b[2*i:]))) }
	count, weight := int(word(0)), int(word(1))
	for i := range weight + 2 { // down to the first digit after the point
		if cents *= numericBase; i < count {
			cents += word(4 + i)
		}
	}
	if word(2) == numericMinus {
		cents = -cents
	}
	return cents / 100
}

// postTakings books a tap's step from one balance of its account to the next. A fare account only ever gains, so if
// all the steps cancel but for its first balance and its last, each tap saw what the one before it had left.
func (a *siteAudit) postTakings(account, before, after int64) {
	a.takingsGap += mix(mix(uint64(account))^uint64(after)) - mix(mix(uint64(account))^uint64(before))
}
