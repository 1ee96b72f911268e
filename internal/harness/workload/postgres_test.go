//go:build postgres

package workload

import (
	"os"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestApplicationsOnPostgres(t *testing.T) {
	server := os.Getenv("POSTGRES_URL")
	c, err := pgconn.Connect(t.Context(), server)
	must(t, err)
	defer c.Close(t.Context())
	must(t, c.Exec(t.Context(), "DROP DATABASE IF EXISTS applications").Close())
	must(t, c.Exec(t.Context(), "CREATE DATABASE applications").Close())

	var l loadedLab
	for _, site := range Sites {
		must(t, l.targets.Add(site, server+" dbname=applications"))
	}
	must(t, Init(t.Context(), InitOptions{Targets: l.targets, Cards: 3000}))
	l.testApplications(t)
}
