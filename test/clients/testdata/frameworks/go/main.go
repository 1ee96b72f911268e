// This runs the quick starts of three libraries. Its arguments are the library's name, and a URL.
package main

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"os"
	"testing/fstest"

	"github.com/golang-migrate/migrate/v4"
	_ "github.com/golang-migrate/migrate/v4/database/postgres"
	"github.com/golang-migrate/migrate/v4/source/iofs"
	"github.com/pressly/goose/v3"
	"github.com/pressly/goose/v3/lock"
	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"
)

func main() {
	map[string]func(string){"gorm": useGORM, "goose": useGoose, "golang-migrate": useMigrate}[os.Args[1]](os.Args[2])
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

type Rider struct {
	gorm.Model
	Name  string `gorm:"uniqueIndex;size:40"`
	Cards []Card
}

type Card struct {
	ID, RiderID uint
	Balance     int `gorm:"default:3;check:balance > 0"`
}

func useGORM(url string) {
	// By default it prints any statement that takes over 200 ms among the results.
	db := must(gorm.Open(postgres.Open(url), &gorm.Config{Logger: logger.New(log.Default(), logger.Config{LogLevel: logger.Error})}))
	for range 2 {
		check(db.AutoMigrate(&Rider{}, &Card{}))
	}
	check(db.Create(&Rider{Name: "ada", Cards: []Card{{}}}).Error)
	var rider Rider
	check(db.Preload("Cards").First(&rider).Error)
	fmt.Println(rider.ID, rider.Cards)
	check(db.Migrator().DropTable(&Rider{}, &Card{}))
}

const up, down = "CREATE TABLE riders (id serial PRIMARY KEY);\n", "DROP TABLE riders;\n"

func useGoose(url string) {
	files := fstest.MapFS{"1_begin.sql": {Data: []byte("-- +goose Up\n" + up + "-- +goose Down\n" + down)}}
	p := must(goose.NewProvider("postgres", must(sql.Open("postgres", url)), files, goose.WithSessionLocker(must(lock.NewPostgresSessionLocker()))))
	must(p.Up(context.Background()))
	fmt.Println(p.GetDBVersion(context.Background()))
	must(p.Down(context.Background()))
}

func useMigrate(url string) {
	files := fstest.MapFS{"1_begin.up.sql": {Data: []byte(up)}, "1_begin.down.sql": {Data: []byte(down)}}
	m := must(migrate.NewWithSourceInstance("iofs", must(iofs.New(files, ".")), url))
	check(m.Up())
	fmt.Println(m.Version())
	check(m.Down())
	check(m.Drop())
}
