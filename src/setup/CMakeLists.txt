add_module(setup DEPENDS quorate_base OpenSSL::Crypto)
