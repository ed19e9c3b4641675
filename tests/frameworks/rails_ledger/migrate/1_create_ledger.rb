class CreateLedger < ActiveRecord::Migration[6.1]
  def change
    create_table :accounts do |t|
      t.string :name, null: false, index: { unique: true }
      t.decimal :balance, precision: 12, scale: 2, default: 0, null: false
      t.integer :lock_version, default: 0
      t.timestamps
    end
    create_table :entries do |t|
      t.references :account, foreign_key: { on_delete: :cascade }, null: false
      t.decimal :amount, precision: 12, scale: 2
      t.string :memo, default: "none"
      t.timestamps
    end
  end
end
