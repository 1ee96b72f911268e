package workload

import (
	"context"
	"strings"
)

// GuardedName is what people call Peak when a plan is Guarded.
const GuardedName = "guarded"

// guardAccounts rewrites the schema as a careful application would have it, so that a change of an account is no
// longer a plain addition. No run comes near the limits.
var guardAccounts = strings.NewReplacer(
	"    balance bigint NOT NULL DEFAULT 0\n",
	"    balance numeric(18, 0) NOT NULL DEFAULT 0 CHECK (balance BETWEEN -1000000000000000 AND 1000000000000000)\n",

	"balance + v_price WHERE id = v_account;",
	`balance + v_price WHERE id = v_account AND balance + v_price <= 100000000000000;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'account % is full', v_account USING ERRCODE = '23514';
    END IF;`,

	"balance - p_amount WHERE id = p_account;",
	"balance - p_amount WHERE id = p_account AND balance - p_amount >= -100000000000000;",
)

// GuardedSchema returns Schema with those guards.
func GuardedSchema() string { return guardAccounts.Replace(Schema) }

// script returns the SQL that creates Ferrolink's tables and functions.
func (d Dataset) script() string {
	if d.Guarded {
		return GuardedSchema()
	}
	if d.UUIDs {
		return uuidRequests.Replace(Schema)
	}
	if d.Aged {
		return partitionEntries(Schema)
	}
	return Schema
}

func accountsAreGuarded(ctx context.Context, s *session) (guarded bool, err error) {
	err = s.query(ctx, "SELECT pg_typeof(balance)::text = 'numeric' FROM accounts WHERE id = 1", nil, func(row [][]byte) {
		guarded = integer(row[0]) == 1
	})
	return guarded, err
}

func (p *Plan) name() string {
	if p.Guarded {
		return GuardedName
	}
	if p.UUIDs {
		return UUIDsName
	}
	if p.Aged() {
		return AgedName
	}
	return string(p.Workload)
}
