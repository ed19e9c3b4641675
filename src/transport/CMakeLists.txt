add_module(transport DEPENDS quorate_base OpenSSL::SSL isal)
