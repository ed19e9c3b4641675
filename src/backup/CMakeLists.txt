add_module(backup DEPENDS quorate_node)
