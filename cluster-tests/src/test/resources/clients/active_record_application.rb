# Runs Active Record migrations, queries, a fixture load and a schema dump.
require "active_record"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV.fetch("PGDATABASE"))
ActiveRecord::Migration.verbose = false
connection = ActiveRecord::Base.connection

class CreateShop < ActiveRecord::Migration[6.1]
  def change
    create_table :users, comment: "People who sign in" do |t|
      t.string :email, null: false, index: { unique: true }
      t.inet :last_sign_in_ip
      t.cidr :network
      t.jsonb :settings, default: {}
      t.string :tags, array: true, default: []
      t.integer :lock_version, default: 0
      t.timestamps
    end
    create_table :orders, id: :uuid, default: -> { "gen_random_uuid()" } do |t|
      t.references :user, null: false, foreign_key: { on_delete: :cascade }
      t.decimal :total, precision: 9, scale: 2, comment: "In euros"
      t.string :state, limit: 10
      t.index "lower(state)", where: "total > 0", name: "by_state"
    end
  end
end

class ChangeShop < ActiveRecord::Migration[6.1]
  disable_ddl_transaction!

  def change
    add_index :orders, %i[user_id total], order: { total: :desc }, algorithm: :concurrently
    change_table :users, bulk: true do |t|
      t.boolean :admin, default: false, null: false
      t.interval :session_length
    end
    rename_column :orders, :state, :status
    change_column_default :orders, :status, from: nil, to: "open"
    change_column_null :orders, :status, false, "open"
    add_check_constraint :orders, "total >= 0", name: "not_negative", validate: false
    rename_table :orders, :purchases
  end
end

class User < ActiveRecord::Base
  has_many :purchases
end

class Purchase < ActiveRecord::Base
  belongs_to :user
end

def print_error_class
  ActiveRecord::Base.transaction(requires_new: true) { yield }
rescue ActiveRecord::ActiveRecordError => e
  puts e.class
end

migrations = [CreateShop.new("CreateShop", 1), ChangeShop.new("ChangeShop", 2)]
ActiveRecord::Migrator.new(:up, migrations, connection.schema_migration).migrate

connection.insert_fixtures_set(
  "users" => [{ "id" => 5, "email" => "fixture@example.com", "created_at" => "2024-01-01", "updated_at" => "2024-01-01" }],
  "purchases" => [{ "id" => "00000000-0000-0000-0000-000000000001", "user_id" => 5, "total" => 3 }]
)
connection.reset_pk_sequence!("users")

user = User.create!(email: "a@example.com", last_sign_in_ip: "192.168.1.7", network: "192.168.0.0/16",
                    settings: { "theme" => "dark" }, tags: %w[x y], session_length: 90.minutes)
user.purchases.create!([{ total: 1.5 }, { total: 2, status: "Paid" }])
now = Time.utc(2024, 1, 2)
p User.upsert_all(%w[a b].map { |name| { email: "#{name}@example.com", admin: true, created_at: now, updated_at: now } },
                  unique_by: :email, returning: %w[id admin]).rows
print_error_class { User.create!(email: "a@example.com") }
print_error_class { Purchase.create!(user_id: 99) }
print_error_class { Purchase.update_all("total = total - 2") }
user.reload.with_lock { user.increment!(:lock_version) }
p user.reload.attributes.except("created_at", "updated_at")
p User.where("last_sign_in_ip << ?", "192.168.0.0/16").where("settings @> ?", { theme: "dark" }.to_json).pluck(:email)
p User.joins(:purchases).group(:email).order(:email).sum(:total)
p User.eager_load(:purchases).order(:id).limit(2).map { |each| each.purchases.size }
p User.where.missing(:purchases).pluck(:email)
p Purchase.where(status: "open").order(:total).limit(1).delete_all

puts %w[users purchases].map { |table|
  [connection.table_comment(table),
   connection.columns(table).map { |c| [c.name, c.sql_type, c.null, c.default, c.comment].inspect },
   connection.indexes(table).map { |index| [index.name, index.unique, index.orders].inspect },
   connection.foreign_keys(table).map { |key| [key.to_table, key.column, key.on_delete].inspect }]
}
puts ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string.lines.grep(/create_table|foreign_key|Could not/)
connection.truncate_tables("purchases", "users")
ActiveRecord::Migrator.new(:down, migrations, connection.schema_migration).migrate
p connection.tables.sort
