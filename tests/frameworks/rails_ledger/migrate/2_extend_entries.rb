class ExtendEntries < ActiveRecord::Migration[6.1]
  def change
    add_column :entries, :details, :jsonb, default: {}, null: false
    add_column :entries, :tags, :text, array: true, default: []
    add_column :entries, :client_address, :inet, comment: "Of the request"
    rename_column :entries, :memo, :note
    change_column_null :entries, :amount, false
    add_index :entries, %i[account_id created_at], where: "(amount IS NOT NULL)"
  end
end
