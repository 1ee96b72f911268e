package main

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
	"github.com/uptrace/bun"
	"github.com/uptrace/bun/dialect/pgdialect"
	"github.com/uptrace/bun/driver/pgdriver"

	entsql "entgo.io/ent/dialect/sql"
	"entgo.io/ent/dialect/sql/schema"
	"entgo.io/ent/schema/field"
)

type Author struct {
	ID    int64    `bun:",pk,autoincrement"`
	Name  string   `bun:",unique,notnull"`
	Tags  []string `bun:",array"`
	Books []Book   `bun:"rel:has-many,join:id=author_id"`
}

type Book struct {
	ID       int64 `bun:",pk,identity"`
	AuthorID int64
	Details  map[string]int
}

func useBun(url string) {
	ctx, db := context.Background(), bun.NewDB(sql.OpenDB(pgdriver.NewConnector(pgdriver.WithDSN(url))), pgdialect.New())
	check(db.ResetModel(ctx, (*Author)(nil), (*Book)(nil)))
	check(db.RunInTx(ctx, nil, func(ctx context.Context, tx bun.Tx) error {
		author := Author{Name: "ada", Tags: []string{"maths"}}
		must(tx.NewInsert().Model(&author).On("CONFLICT (name) DO UPDATE").Exec(ctx))
		_, err := tx.NewInsert().Model(&Book{AuthorID: author.ID, Details: map[string]int{"pages": 3}}).Exec(ctx)
		return err
	}))
	var authors []Author
	count := must(db.NewSelect().Model(&authors).Relation("Books").ScanAndCount(ctx))
	fmt.Println(count, authors)
}

// useEnt runs ent's migrator, which is Atlas, on the tables that its generator would have written.
func useEnt(url string) {
	id := func() *schema.Column { return &schema.Column{Name: "id", Type: field.TypeInt, Increment: true} }
	users := schema.NewTable("users").AddPrimary(id()).AddColumn(&schema.Column{Name: "name", Type: field.TypeString, Unique: true})
	owner := &schema.Column{Name: "owner", Type: field.TypeInt, Nullable: true}
	cars := schema.NewTable("cars").AddPrimary(id()).AddColumn(owner)
	cars.AddForeignKey(&schema.ForeignKey{Symbol: "cars_owner", Columns: []*schema.Column{owner}, RefTable: users, RefColumns: users.PrimaryKey, OnDelete: schema.SetNull})
	ctx, driver := context.Background(), must(entsql.Open("postgres", url))
	check(must(schema.NewMigrate(driver)).Create(ctx, users, cars))
	users.AddColumn(&schema.Column{Name: "age", Type: field.TypeInt, Default: 18}).AddIndex("users_age", false, []string{"age"})
	check(must(schema.NewMigrate(&schema.WriteDriver{Driver: driver, Writer: os.Stdout})).Create(ctx, users, cars))
	check(must(schema.NewMigrate(driver)).Create(ctx, users, cars))
}

type greeting struct{ Name string }

func (greeting) Kind() string { return "greeting" }

func useRiver(url string) {
	ctx, quiet := context.Background(), slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelError}))
	driver := riverpgxv5.New(must(pgxpool.New(ctx, url)))
	must(must(rivermigrate.New(driver, &rivermigrate.Config{Logger: quiet})).Migrate(ctx, rivermigrate.DirectionUp, nil))
	workers := river.NewWorkers()
	river.AddWorker(workers, river.WorkFunc(func(_ context.Context, job *river.Job[greeting]) error {
		fmt.Println("hello,", job.Args.Name)
		return nil
	}))
	client := must(river.NewClient(driver, &river.Config{Logger: quiet, Workers: workers, Queues: map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 2}}}))
	completed, _ := client.Subscribe(river.EventKindJobCompleted)
	check(client.Start(ctx))
	for range 2 {
		unique := &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}, ScheduledAt: time.Now().Add(time.Hour)}
		fmt.Println(must(client.Insert(ctx, greeting{"bo"}, unique)).UniqueSkippedAsDuplicate)
	}
	must(client.Insert(ctx, greeting{"ada"}, nil))
	fmt.Println((<-completed).Job.State)
	check(client.Stop(ctx))
}
