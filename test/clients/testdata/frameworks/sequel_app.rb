# Sequel's quick start. The argument is the URL of an empty database.
require "sequel"

DB = Sequel.connect(ARGV[0])
Sequel.extension :migration
DB.extension :schema_dumper, :pg_array, :pg_json
migration = Sequel.migration do
  change do
    create_table(:artists) { primary_key :id; String :name, null: false, unique: true; column :tags, "text[]" }
    create_table(:albums) { primary_key :id; foreign_key :artist_id, :artists, on_delete: :cascade, index: true; Float :price }
    alter_table(:albums) { add_column :details, :jsonb }
  end
end
migration.apply(DB, :up)

class Artist < Sequel::Model; one_to_many :albums; end
class Album < Sequel::Model; many_to_one :artist; end
DB.transaction { Artist.create(name: "ada", tags: ["a"]).add_album(price: 9.5, details: Sequel.pg_jsonb(year: 1843)) }
DB[:artists].insert_conflict(target: :name, update: {tags: Sequel.pg_array(["b"])}).insert(name: "ada")
p Artist.eager_graph(:albums).all.map { |artist| [artist.values, artist.albums.map(&:values)] }
DB[:albums].use_cursor.each { |row| p row[:price] }
puts DB.dump_schema_migration
migration.apply(DB, :down)
