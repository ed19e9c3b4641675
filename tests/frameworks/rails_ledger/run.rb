# Migrates a ledger up, down and up, uses it, and prints its schema.rb.
require "active_record"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
ActiveRecord::Migration.verbose = false
migrations = ActiveRecord::MigrationContext.new("migrate", ActiveRecord::SchemaMigration)
migrations.migrate
migrations.rollback(2)
migrations.migrate

class Account < ActiveRecord::Base
  has_many :entries
end

class Entry < ActiveRecord::Base
  belongs_to :account
end

cash, rent = %w[cash rent].map { |name| Account.find_or_create_by!(name: name) }
[[cash, "-12.50"], [rent, "12.50"], [rent, "0.10"]].each do |account, amount|
  account.with_lock do
    entry = account.entries.create!(amount: amount, details: { kind: "rent" }, tags: ["a"], client_address: "::1")
    account.update!(balance: account.balance + entry.amount)
  end
end
begin
  Account.create!(name: "cash")
rescue ActiveRecord::RecordNotUnique
  puts "duplicate refused"
end
p Account.order(:name).pluck(:name, :balance)
p Account.joins(:entries).group(:name).order(:name).sum(:amount)
p Entry.where("details @> ?", { kind: "rent" }.to_json).first.slice(:note, :tags, :client_address)
ActiveRecord::SchemaDumper.dump
