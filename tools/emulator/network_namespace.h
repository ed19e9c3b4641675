// The network namespace of one emulated host.
#pragma once

#include <functional>
#include <string>

#include "base/descriptor.h"

namespace quorate::emulator {

// Obtains the right to create network namespaces, by entering a new user namespace if the process lacks
// it. That needs a single-threaded process. Throws std::system_error.
void acquire_namespace_privileges();

// Runs `function` on a new thread inside the namespace, waits for it and rethrows its exception. Sockets
// that it creates and threads that it starts stay in that namespace.
void run_in_network_namespace(const Descriptor& network_namespace, const std::function<void()>& function);

// Moves the process into the network namespace at `path`, and first into the user namespace that owns it, if
// that is needed. The process must be single-threaded. Throws std::system_error.
void enter_network_namespace(const std::string& path);

// An anonymous namespace whose only link is a TUN device. The kernel destroys both when the last
// descriptor and socket are closed, so a crash leaves nothing behind.
struct NetworkNamespace {
  Descriptor handle;
  Descriptor tun_device;  // Non-blocking. Each packet starts with an OffloadHeader.
};

// `address` is an IPv4 address in host byte order; its /16 is routed to the TUN device.
NetworkNamespace create_network_namespace(uint32_t address);

}  // namespace quorate::emulator
