package exec

import (
	"strings"

	"tidewater/internal/base/audit"
	"tidewater/internal/sql/parse"
)

// maxChangeText bounds a statement in the audit log.
const maxChangeText = 2 << 10

// SchemaChange is a statement about the schema, roles or privileges, as the audit log has it.
type SchemaChange struct{ Role, Command, Statement string }

// NewSchemaChange leaves out the statement's passwords.
func NewSchemaChange(role, command, statement string) SchemaChange {
	if strings.HasPrefix(command, "SELECT") { // which is the tag that its client gets
		command = "CREATE TABLE AS"
	}
	return SchemaChange{role, command, audit.Clip(parse.Condensed(statement), maxChangeText)}
}

// NoteStatement follows a schema change. The note is taken back with the change itself, be it by a savepoint, a handler or a rerun.
func (r *Run) NoteStatement(command, statement string) {
	p, change := r.Pending(), NewSchemaChange(r.User, command, statement)
	r.charge(len(change.Statement) + eventOverhead) // Its connection answers for it after the statement.
	p.Changes = &List[SchemaChange]{change, p.Changes}
	r.SetPending(p, audit.LineSize(change.Statement))
}
