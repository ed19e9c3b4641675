add_module(pgwire DEPENDS quorate_sql OpenSSL::SSL icuuc)
