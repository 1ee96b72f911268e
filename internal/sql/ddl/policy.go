package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

func (c *Change) switchRowSecurity(t *catalog.Table, how pg.AlterTableType) {
	c.requireFormat11("row security")
	switch how {
	case pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_DisableRowSecurity:
		t.RowSecurity = how == pg.AlterTableType_AT_EnableRowSecurity
	default:
		t.ForceRowSecurity = how == pg.AlterTableType_AT_ForceRowSecurity
	}
}

func policyText(t *catalog.Table) plan.Stored {
	return plan.Stored{Table: t.OID, Policy: true, Type: types.Bool}
}

func policyNamed(t *catalog.Table, name string) *catalog.Policy {
	return catalog.Find(t.Policies, func(p *catalog.Policy) bool { return p.Name == name })
}

func errNoPolicy(t *catalog.Table, name string) *pgerr.Error {
	return pgerr.New(undefinedObject, "policy %q for table %q does not exist", name, t.Name)
}

func policyOf(t *catalog.Table, name string) *catalog.Policy {
	p := policyNamed(t, name)
	if p == nil {
		fail.Raise(errNoPolicy(t, name))
	}
	return p
}

func namePolicy(t *catalog.Table, p *catalog.Policy, name string) {
	if policyNamed(t, name) != nil {
		fail.With(duplicateObject, "policy %q for table %q already exists", name, t.Name)
	}
	p.Name = name
	slices.SortFunc(t.Policies, func(a, b *catalog.Policy) int { return strings.Compare(a.Name, b.Name) })
}

func (c *Change) createPolicy(n *pg.CreatePolicyStmt) string {
	c.requireFormat11("row security")
	t, p := c.table(n.Table), &catalog.Policy{OID: c.Catalog.NewOID(), Command: n.CmdName, Restrictive: !n.Permissive}
	c.editPolicy(t, p, n.Roles, n.Qual, n.WithCheck)
	t.Policies = append(t.Policies, p)
	namePolicy(t, p, n.PolicyName)
	return "CREATE POLICY"
}

func (c *Change) alterPolicy(n *pg.AlterPolicyStmt) string {
	t := c.table(n.Table)
	c.editPolicy(t, policyOf(t, n.PolicyName), n.Roles, n.Qual, n.WithCheck)
	return "ALTER POLICY"
}

// editPolicy sets those parts that are given.
func (c *Change) editPolicy(t *catalog.Table, p *catalog.Policy, roles []*pg.Node, using, check *pg.Node) {
	switch {
	case check != nil && (p.Command == "select" || p.Command == "delete"):
		fail.With(parse.SyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE")
	case using != nil && p.Command == "insert":
		fail.With(parse.SyntaxError, "only WITH CHECK expression allowed for INSERT")
	case len(roles) > 0:
		p.Roles = nil
	}
	for spec := range paced(c, roles) {
		if c.roleName(spec.GetRoleSpec()) == catalog.Public {
			p.Roles = []string{catalog.Public}
			break
		}
		p.Roles = append(p.Roles, c.existingUser(spec.GetRoleSpec()))
	}
	if using != nil {
		p.Using = c.usable(c.before.Define(c.run.Env, policyText(t), using, c.run.Interrupt))
	}
	if check != nil {
		p.Check = c.usable(c.before.Define(c.run.Env, policyText(t), check, c.run.Interrupt))
	}
}

func (c *Change) renamePolicy(n *pg.RenameStmt) string {
	t := c.table(n.Relation)
	namePolicy(t, policyOf(t, n.Subname), n.Newname)
	return "ALTER POLICY"
}

// dropPolicyNamed returns an error only if there is no such policy.
func (c *Change) dropPolicyNamed(parts []string) *pgerr.Error {
	table, name := plan.RelationName(parts[:len(parts)-1]), parts[len(parts)-1]
	if _, found := c.relation(table, anyKind, true); !found {
		return pgerr.New("42P01", "relation %q does not exist", table.Relname)
	}
	t := c.table(table)
	p := policyNamed(t, name)
	if p == nil {
		return errNoPolicy(t, name)
	}
	c.dropPolicy(t, p)
	return nil
}

func (c *Change) dropPolicy(t *catalog.Table, p *catalog.Policy) {
	c.cancelSuccessor(t)
	t.Policies = without(t.Policies, p)
}

func (c *Change) requireInNoPolicy(role string) {
	for _, t := range c.Catalog.Tables {
		if p := catalog.Find(t.Policies, func(p *catalog.Policy) bool { return slices.Contains(p.Roles, role) }); p != nil {
			e := pgerr.New("2BP01", "role %q cannot be dropped because some objects depend on it", role)
			e.Detail = "It is a target of policy " + p.Name + " on table " + t.Name + "."
			fail.Raise(e)
		}
	}
}

// leavePolicies is a part of DROP OWNED. It spares the tables that are not the user's, or a role could free itself of a restrictive policy.
func (c *Change) leavePolicies(role string) {
	for t := range paced(c, c.Catalog.Tables) {
		if t.Database != c.before.Database.OID || len(t.Policies) == 0 || !c.actsFor(t.Owner) {
			continue
		}
		for _, p := range slices.Clone(t.Policies) {
			if p.Roles = without(p.Roles, role); len(p.Roles) == 0 {
				c.dropPolicy(t, p)
			}
		}
	}
}
