package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// typeOf resolves a type for a definition, which makes the definition depend on it.
func (c *Change) typeOf(name *pg.TypeName) types.Type {
	t := plan.NewUnit(c.before).TypeOf(name)
	c.requireUsage(t)
	return t
}

// requireUsage keeps a role from standing in the way of a type's owner, who could no longer drop it.
func (c *Change) requireUsage(t types.Type) {
	if e := c.Catalog.EnumOf(t); e != nil && !c.Catalog.AllowsOn(c.run.Role, catalog.Usage, e.Object()) {
		fail.With(plan.InsufficientPrivilege, "permission denied for type %s", e.Name)
	}
}

// requireUsageIn is requireUsage for each type that a tree names, which is about to be stored.
func (c *Change) requireUsageIn(tree *pg.Node) {
	if len(c.Catalog.Enums) == 0 {
		return
	}
	fail.If(protorange.Range(tree.ProtoReflect(), func(path protopath.Values) error {
		message, _ := path.Index(-1).Value.Interface().(protoreflect.Message)
		if message == nil {
			return nil
		}
		if name, ok := message.Interface().(*pg.TypeName); ok {
			var t types.Type
			_ = fail.Try(func() { t = plan.NewUnit(c.before).TypeOf(name) }) // Compiling the tree will say what is wrong.
			c.requireUsage(t)
		}
		return nil
	}))
}

// newOwnerIn is newOwner for an object in a schema. Only a superuser may leave a role with one that it could not have made.
func (c *Change) newOwnerIn(in catalog.Namespace, spec *pg.RoleSpec) string {
	name := c.newOwner(spec)
	if superuser := c.run.Role == nil || c.run.Role.Superuser; superuser || in.Temporary() {
		return name
	}
	if !c.Catalog.AllowsInSchema(c.Catalog.Role(name), catalog.Create, in) {
		fail.With(plan.InsufficientPrivilege, "permission denied for schema %s", in.Schema)
	}
	return name
}
