package session

import (
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// bind sets r.params and r.formats.
func (r *runner) bind(plan *engine.Plan) (err error) {
	defer fail.Catch(&err)
	return r.bindParams(plan)
}

// bindParams is bind, but may also raise its error.
func (r *runner) bindParams(plan *engine.Plan) (err error) {
	formats, in := r.op.args.split()
	r.formats, r.params = formats, r.params[:0]
	if len(formats) > 1 && len(formats) != len(plan.Columns) {
		return pgerr.New(protocolViolation, "bind message has %d result formats but query has %d columns", len(formats), len(plan.Columns))
	}
	if r.op.argsBy != nil {
		return r.evaluateArguments(plan)
	}
	if len(r.op.args) == 0 && len(plan.Params) > 0 {
		return pgerr.New("42P02", "there is no parameter $%d", len(plan.Params))
	}
	for size := 0; len(in.data) > 0; {
		v := types.Null
		if header := in.uvarint(); header != 0 {
			data := in.take(header>>1 - 1)
			if n := len(r.params); n < len(plan.Params) {
				if v, ok := types.ParseInteger(plan.Params[n], data); ok && header&1 != 0 {
					r.params = append(r.params, v)
					continue
				}
				if r.x.Unwatched && types.Expands(plan.Params[n], data, header&1 != 0) {
					return r.sendBack() // The watchdog's runner has it next.
				}
				v = fail.Must(r.op.identity.parse(&r.slab, plan.Params[n], data, header&1 != 0))
				r.x.Parsed(v)
			}
		}
		r.params = append(r.params, v)
		if size += v.Size(); size > types.MaxSize {
			return types.ErrTooLarge
		}
	}
	if len(r.params) != len(plan.Params) {
		return pgerr.New(protocolViolation, "bind message supplies %d parameters, but the prepared statement requires %d", len(r.params), len(plan.Params))
	}
	r.params, err = plan.CastLiterals(r.x, asBound{r}, r.params)
	return err
}

// rowSink keeps the only row of a query.
type rowSink []types.Value

func (s *rowSink) Row(values []types.Value) error {
	*s = append((*s)[:0], values...)
	return nil
}

// evaluateArguments finds the parameters of an EXECUTE.
func (r *runner) evaluateArguments(plan *engine.Plan) error {
	list, err := r.x.Plan(r.op.argsBy.query)
	if err != nil {
		return err
	}
	if len(list.Params) > 0 {
		return pgerr.New("42P02", "there is no parameter $%d", len(list.Params))
	}
	if r.op.statement.local != nil && !answersLocally(list) {
		return pgerr.New(pgerr.NotSupported, "a query that calls set_config, or only asks about its connection, cannot have arguments that use the database")
	}
	if r.session == nil && list.Local {
		return r.sendBack()
	}
	if r.op.readOnly && !list.ReadOnly {
		r.x.SetTx(r.readOnlyTx())
	}
	fail.Must(r.x.Run(list, nil, (*rowSink)(&r.params)))
	if len(r.params) != len(plan.Params) {
		return pgerr.New(parse.SyntaxError, "wrong number of parameters for prepared statement: expected %d, got %d", len(plan.Params), len(r.params))
	}
	for i, to := range plan.Params {
		from := list.Columns[i].Type
		if from == types.Text {
			from = types.Unknown // a quoted literal, which the query had to give a type
		}
		cast, ok := builtin.Cast(from, to, builtin.Assignment)
		if !ok {
			return pgerr.New("42804", "parameter $%d of type %s cannot be coerced to the expected type %s", i+1, from, to)
		}
		if cast.Convert != nil && !r.params[i].IsNull() {
			r.params[i] = fail.Must(cast.Convert(asBound{r}, r.params[i]))
		}
	}
	r.params, err = plan.CastLiterals(r.x, asBound{r}, r.params)
	return err
}
