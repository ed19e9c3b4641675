add_module(storage DEPENDS quorate_base re2 roaring rocksdb)
