// Package sqltest holds the tests that compare Tidewater's SQL with PostgreSQL 15's, through the wire
// protocol and over an in-memory database.
//
// The scripts in testdata carry PostgreSQL's own answers, so a plain go test needs no PostgreSQL. The
// build tag postgres adds the tests that do. They need a superuser, and the locale C.UTF-8:
//
//	export POSTGRES_URL=postgres://postgres@localhost/postgres
//	go test -tags postgres ./internal/sql/sqltest                          # random statements, side by side
//	go test -tags postgres ./internal/sql/sqltest -run Recorded -rewrite   # record the scripts' answers
//	go test -tags postgres ./internal/sql/sqltest -run Mutants -rewrite    # record the mutants that differ
//
// .ci/postgres starts a PostgreSQL and runs them all, or else the go test whose arguments it is given.
package sqltest
