# Rails' migrations, models and schema.rb. Arguments: a URL.
require "active_record"
require "tmpdir"

ActiveRecord::Base.establish_connection(ARGV[0])
ActiveRecord::Migration.verbose = false

class Author < ActiveRecord::Base
  has_many :books, dependent: :destroy
end

class Book < ActiveRecord::Base
  belongs_to :author
end

Dir.mktmpdir do |dir|
  File.write("#{dir}/1_begin.rb", <<~RUBY)
    class Begin < ActiveRecord::Migration[6.1]
      def change
        enable_extension "pgcrypto"
        create_table :authors do |t|
          t.string :name, null: false, index: {unique: true}
          t.jsonb :prefs, default: {}
          t.string :tags, array: true, default: []
          t.timestamps
        end
        create_table :books, id: :uuid do |t|
          t.references :author, foreign_key: true
          t.decimal :cost, precision: 8, scale: 2, comment: "in euros"
        end
        add_check_constraint :books, "cost >= 0", name: "positive"
        rename_column :books, :cost, :price
      end
    end
  RUBY
  migrations = ActiveRecord::MigrationContext.new(dir, ActiveRecord::SchemaMigration)
  migrations.migrate

  author = Author.create!(name: "ada", tags: ["x"])
  author.books.create!(price: 1.5)
  author.with_lock { author.update!(prefs: {a: 1}) }
  p author.id, Author.joins(:books).group(:name).sum(:price)
  begin
    Book.create!(author_id: 99)
  rescue ActiveRecord::InvalidForeignKey => e
    p e.class
  end

  # This is what loading fixtures does.
  connection = ActiveRecord::Base.connection
  connection.disable_referential_integrity { connection.execute("UPDATE authors SET id = 40") }
  connection.reset_pk_sequence!("authors")
  p Author.create!(name: "bo").id
  puts ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string.lines.grep_v(/^#/)
  migrations.migrate(0)
end
