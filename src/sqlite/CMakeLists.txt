add_module(sqlite DEPENDS quorate_dialect quorate_storage sqlite3)
