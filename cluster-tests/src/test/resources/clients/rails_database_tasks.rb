# Runs the tasks with which Rails prepares and drops a test database.
require "active_record"

tasks = ActiveRecord::Tasks::DatabaseTasks
configuration = { "adapter" => "postgresql", "database" => "shop_test", "encoding" => "unicode" }
ActiveRecord::Migration.verbose = false
tasks.create(configuration)
tasks.create(configuration)
ActiveRecord::Base.connection.create_table(:orders)
puts ActiveRecord::Base.connection.tables.inspect
tasks.purge(configuration)
puts ActiveRecord::Base.connection.tables.inspect
tasks.drop(configuration)
