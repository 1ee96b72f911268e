package session

import (
	"cmp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

const (
	nextNameSetting = "tidewater.next_name"
	statusSetting   = "tidewater.status"
	maxNameBytes    = 1024
)

var transactionSettings = []string{"transaction_deferrable", "transaction_isolation", "transaction_read_only"}

// setting returns a run-time parameter, including those that belong to the transaction.
func (s *Session) setting(in *settings, name string) (string, bool) {
	switch name {
	case "transaction_isolation":
		return isolationNames[s.isolation], true
	case "transaction_read_only":
		return option.OnOff(s.readOnly), true
	case "transaction_deferrable":
		return "off", true
	case statusSetting:
		if s.status == nil {
			return "", false
		}
		return string(s.status()), true
	case nextNameSetting:
		return s.nextName, true
	case "is_superuser":
		if role := in.identity.role; role != "" {
			return option.OnOff(s.isSuperuser(role)), true
		}
	}
	return in.get(name)
}

// isSuperuser prefers what a statement has found, since the role may be of the transaction's own making.
func (s *Session) isSuperuser(name string) bool {
	if s.acted.User == name {
		return s.acted.Role == nil
	}
	role := s.engine.sql.Latest().Catalog.Role(name)
	return name == catalog.Founder || role != nil && role.Superuser
}

// actsAsSuperuser goes by the site's newest catalog, so that a superuser who has been demoted is none.
func (s *Session) actsAsSuperuser() bool {
	id, schema := s.settings.identity, s.siteSchema()
	if !id.trusted && s.settings.checkRightsAge(s.db.Age()) != nil {
		return false
	}
	if id.checkRole(schema) == nil {
		return schema.Actor(cmp.Or(id.role, id.user)).Role == nil
	}
	// The open transaction may have made the role, and then a statement has checked it.
	return s.open != nil && s.lost == nil && id.role != "" && s.acted == exec.Actor{User: id.role} && s.openedIn.RoleOID(id.role) == 0 && id.role != catalog.Founder
}

func showColumns(name string) []engine.Column {
	if name == "all" {
		return []engine.Column{{Name: "name", Type: types.Text}, {Name: "setting", Type: types.Text}, {Name: "description", Type: types.Text}}
	}
	if d, ok := definitions[strings.ToLower(name)]; ok {
		name = d.name
	}
	return []engine.Column{{Name: name, Type: types.Text}}
}

func (s *Session) show(name string, p *portal, limit int) (err error) {
	s.noteSettingsUsed()
	role := s.settings.identity.role
	if role != "" && len(s.replies) > 0 && (name == "all" || strings.EqualFold(name, "is_superuser")) {
		// The statements that are waiting may make or alter the role. To run them now would make their transaction interactive.
		if err := s.learnFromCatalog(p); err != nil {
			return err
		}
		r := reply{kind: replyLocal, portal: p, limit: limit}
		r.records, _ = s.appendShown(nil, name, "off")
		r.ifSuperuser, _ = s.appendShown(nil, name, "on")
		s.send(r)
		return nil
	}
	if s.scratch, err = s.appendShown(s.scratch[:0], name, ""); err != nil {
		return err
	}
	s.answerLocally(p, limit, s.scratch)
	return nil
}

// appendShown appends the answer to a SHOW. isSuperuser, unless empty, is the value of that setting.
func (s *Session) appendShown(records []byte, name, isSuperuser string) ([]byte, error) {
	setting := func(name string) (string, bool) {
		if name == "is_superuser" && isSuperuser != "" {
			return isSuperuser, true
		}
		return s.setting(s.settings, name)
	}
	if name == "all" {
		for _, name := range definitionNames {
			value, _ := setting(name)
			records = appendTextRow(records, definitions[name].name, value, "")
		}
	} else if value, ok := setting(strings.ToLower(name)); ok {
		records = appendTextRow(records, value)
	} else {
		return records, errUnknownSetting(name)
	}
	return appendRecord(records, recordTag, "SHOW"), nil
}

func (s *Session) set(node *pg.VariableSetStmt) (tag string, err error) {
	s.noteSettingsUsed()
	name := strings.ToLower(node.Name)
	if (node.IsLocal || name == "transaction") && s.block == noBlock && !s.several {
		command := "SET LOCAL"
		if !node.IsLocal {
			command = "SET TRANSACTION"
		}
		s.warn(noActiveTransaction, command+" can only be used in transaction blocks")
		if s.skipping {
			return "", nil
		}
	}
	switch node.Kind {
	case pg.VariableSetKind_VAR_SET_VALUE:
		var value string
		if err := fail.Try(func() { value = plan.SettingText(name, node.Args) }); err != nil {
			return "", err
		}
		return "SET", s.choose(name, value, node.IsLocal)
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		return "SET", s.reset(name, node.IsLocal)
	case pg.VariableSetKind_VAR_RESET:
		return "RESET", s.reset(name, false)
	case pg.VariableSetKind_VAR_RESET_ALL:
		role, _ := s.settings.get("role")
		s.resetAll()
		if role != "none" { // As in PostgreSQL, RESET ALL leaves the role alone.
			err = s.assign("role", role, false)
		}
		return "RESET", err
	case pg.VariableSetKind_VAR_SET_CURRENT:
		value, _ := s.setting(s.settings, name)
		return "SET", s.assign(name, value, node.IsLocal)
	}
	switch name {
	case "transaction":
		return "SET", s.setTransaction(node.Args, "")
	case "transaction snapshot":
		return "SET", s.importSnapshot(plan.SettingText("", node.Args))
	case "session characteristics":
		return "SET", s.setTransaction(node.Args, "default_")
	}
	return "", pgerr.New(pgerr.NotSupported, "SET %s is not supported", node.Name)
}

// choose is assign for a value that the client has named. It has an empty query compiled under a new role, so that the
// statement fails if the transaction's catalog refuses that role, however soon the client leaves it again.
func (s *Session) choose(name, value string, local bool) error {
	if err := s.assign(name, value, local); err != nil || name != "role" || s.settings.identity.role == "" {
		return err
	}
	st, err := s.parseWritten("SELECT")
	if err == nil {
		s.describeLater(s.newPrepared(st))
	}
	return err
}

// setTransaction applies the modes of BEGIN or SET TRANSACTION, to the parameters with a prefix.
func (s *Session) setTransaction(modes []*pg.Node, prefix string) error {
	for _, mode := range modes {
		def := mode.GetDefElem()
		if err := s.assign(prefix+def.GetDefname(), plan.SettingText("", []*pg.Node{def.GetArg()}), false); err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) assign(name, value string, local bool) error {
	s.repeat = repeat{}
	switch name {
	case "transaction_isolation":
		level, err := parseIsolation(value)
		if err != nil {
			return errBadSetting(name, value, err)
		}
		return s.setIsolation(level)
	case "transaction_read_only", "transaction_deferrable":
		on, err := option.ParseBool(value)
		if err != nil {
			return errBadSetting(name, value, err)
		}
		if name == "transaction_deferrable" { // a transaction that only reads is never aborted anyway
			return nil
		}
		return s.setReadOnly(on)
	case "session_authorization":
		if value != s.settings.identity.user {
			return pgerr.New(pgerr.NotSupported, "SET SESSION AUTHORIZATION is not supported; use SET ROLE, or connect as that role")
		}
		return s.reset("role", local)
	case nextNameSetting:
		return s.setNextName(value, local)
	}
	if definitions[name].flags&privileged != 0 && !s.actsAsSuperuser() {
		return errPrivilegedSetting(name)
	}
	changed, err := s.settings.with(name, value)
	if err != nil {
		return err
	}
	if !local && s.ifCommit == s.settings {
		s.ifCommit = changed
	} else if !local {
		kept, err := s.ifCommit.with(name, value)
		if err != nil {
			return err
		}
		s.ifCommit = kept
	}
	s.settings = changed
	if len(s.replies) > 0 {
		s.held += changed.size // The next reply keeps them, and checks that.
	}
	return s.checkKept()
}

func (s *Session) setIsolation(level txn.Isolation) error {
	if level != s.isolation && (s.started || s.savepoints != nil) {
		return pgerr.New(activeTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
	}
	s.isolation = level
	return nil
}

func (s *Session) setReadOnly(on bool) error {
	if s.readOnly && !on && (s.started || s.savepoints != nil) {
		return pgerr.New(activeTransaction, "transaction read-write mode must be set before any query")
	}
	s.readOnly = on
	return nil
}

func (s *Session) reset(name string, local bool) error {
	value, _ := s.defaults.get(name)
	switch name {
	case "transaction_isolation", "transaction_read_only", "transaction_deferrable":
		value, _ = s.settings.get("default_" + name)
	}
	return s.assign(name, value, local)
}

func (s *Session) resetAll() {
	s.settings, s.ifCommit, s.nextName, s.repeat = s.defaults.after(s.settings), s.defaults, "", repeat{}
}
