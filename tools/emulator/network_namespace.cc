#include "tools/emulator/network_namespace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <linux/nsfs.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>
#include <future>

namespace quorate::emulator {
namespace {

constexpr std::string_view kDeviceName = "emulated0";
constexpr uint32_t kNetmask = 0xffff0000;
// Packets that wait for the forwarder. The default of 500 overflows when it is descheduled.
constexpr int kDeviceQueueLength = 20'000;

void run_on_new_thread(const std::function<void()>& function) {
  std::async(std::launch::async, function).get();
}

void write_process_file(const std::string& path, const std::string& contents) {
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC), "open " + path);
  check_system_call(write(file.get_number(), contents.data(), contents.size()), "write " + path);
}

ifreq make_request(std::string_view device_name) {
  ifreq request{};
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

ifreq make_address_request(uint32_t address) {
  ifreq request = make_request(kDeviceName);
  const sockaddr_in socket_address{.sin_family = AF_INET, .sin_addr = {htonl(address)}};
  std::memcpy(&request.ifr_addr, &socket_address, sizeof(socket_address));
  return request;
}

Descriptor create_tun_device() {
  Descriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun");
  ifreq request = make_request(kDeviceName);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  check_system_call(ioctl(device.get_number(), TUNSETIFF, &request), "create a TUN device");
  check_system_call(ioctl(device.get_number(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4),
                    "enable segmentation offload");
  return device;
}

void configure_devices(uint32_t address) {
  const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "create a socket");
  const auto send_request = [&](unsigned long code, ifreq request) {
    check_system_call(ioctl(control.get_number(), code, &request),
                      fmt::format("configure device {}", static_cast<const char*>(request.ifr_name)));
  };
  send_request(SIOCSIFADDR, make_address_request(address));
  send_request(SIOCSIFNETMASK, make_address_request(kNetmask));
  ifreq queue_request = make_request(kDeviceName);
  queue_request.ifr_qlen = kDeviceQueueLength;
  ioctl(control.get_number(), SIOCSIFTXQLEN, &queue_request);  // A user namespace keeps the default.
  for (const std::string_view device_name : {kDeviceName, std::string_view("lo")}) {
    ifreq request = make_request(device_name);
    request.ifr_flags = IFF_UP;
    send_request(SIOCSIFFLAGS, request);
  }
}

}  // namespace

void acquire_namespace_privileges() {
  bool is_privileged = false;
  run_on_new_thread([&] { is_privileged = unshare(CLONE_NEWNET) == 0; });
  if (is_privileged) return;

  const uid_t user_id = geteuid();
  const gid_t group_id = getegid();
  // A joined thread counts as part of the process until the kernel has released it, which gives EINVAL.
  int result = unshare(CLONE_NEWUSER);
  for (int attempt = 0; result < 0 && errno == EINVAL && attempt < 1000; ++attempt) {
    usleep(1000);
    result = unshare(CLONE_NEWUSER);
  }
  check_system_call(result, "create a user namespace");
  // Only a process that is root in the namespace keeps its capabilities across execve.
  write_process_file("/proc/self/setgroups", "deny");
  write_process_file("/proc/self/uid_map", fmt::format("0 {} 1", user_id));
  write_process_file("/proc/self/gid_map", fmt::format("0 {} 1", group_id));
}

void run_in_network_namespace(const Descriptor& network_namespace, const std::function<void()>& function) {
  run_on_new_thread([&] {
    check_system_call(setns(network_namespace.get_number(), CLONE_NEWNET), "enter a network namespace");
    function();
  });
}

void enter_network_namespace(const std::string& path) {
  const Descriptor network_namespace(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path);
  if (setns(network_namespace.get_number(), CLONE_NEWNET) == 0) return;
  const Descriptor owner(ioctl(network_namespace.get_number(), NS_GET_USERNS), "find the owner of " + path);
  check_system_call(setns(owner.get_number(), CLONE_NEWUSER), "enter the user namespace of " + path);
  check_system_call(setns(network_namespace.get_number(), CLONE_NEWNET), "enter " + path);
}

NetworkNamespace create_network_namespace(uint32_t address) {
  NetworkNamespace result;
  run_on_new_thread([&] {
    check_system_call(unshare(CLONE_NEWNET), "create a network namespace");
    result.handle =
        Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open the network namespace");
    result.tun_device = create_tun_device();
    configure_devices(address);
  });
  return result;
}

}  // namespace quorate::emulator
