package plan

import (
	"fmt"
	"strings"
	"unicode"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// feature names the kind of a syntax node for an error: a CreateTrigStmt is CREATE TRIGGER.
func feature(n *pg.Node) string {
	name := strings.TrimSuffix(strings.TrimPrefix(fmt.Sprintf("%T", n.Node), "*pg_query.Node_"), "Stmt")
	if known, ok := featureNames[name]; ok {
		return known
	}
	var words strings.Builder
	for i, r := range name {
		if i > 0 && unicode.IsUpper(r) {
			words.WriteByte(' ')
		}
		words.WriteRune(unicode.ToUpper(r))
	}
	return words.String()
}

var featureNames = map[string]string{
	"CreateTrig": "CREATE TRIGGER", "CreateEventTrig": "CREATE EVENT TRIGGER", "CreateSeq": "CREATE SEQUENCE", "AlterSeq": "ALTER SEQUENCE",
	"View": "CREATE VIEW", "Rule": "CREATE RULE", "CreateEnum": "CREATE TYPE", "CompositeType": "CREATE TYPE", "Createdb": "CREATE DATABASE",
	"Dropdb": "DROP DATABASE", "Define": "CREATE TYPE, AGGREGATE, OPERATOR or COLLATION", "Create": "CREATE TABLE", "Index": "CREATE INDEX",
	"Lock": "LOCK TABLE", "RangeTableSample": "TABLESAMPLE",
	"RowExpr": "a ROW value", "CurrentOfExpr": "WHERE CURRENT OF", "VariableSet": "SET", "CheckPoint": "CHECKPOINT", "ConstraintsSet": "SET CONSTRAINTS",
	"Transaction": "transaction control",
}
