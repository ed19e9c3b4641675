add_module(testing DEPENDS quorate_base)
