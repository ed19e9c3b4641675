find_package(CLI11 REQUIRED GLOBAL)
add_module(dev DEPENDS quorate_emulator quorate_http quorate_setup CLI11::CLI11)
