#include "base/cpu/cpu_quota.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/temporary_directory.h"

namespace quorate {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& text) {
    const std::filesystem::path path = root_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }

  const TemporaryDirectory root_;
};

TEST_F(CpuQuotaTest, FindsTheQuotaOfAnOuterGroup) {
  EXPECT_FALSE(has_cpu_quota(root_.get_path()));
  write_file("proc/self/cgroup", "0::/system.slice/quorate.service\n");
  write_file("sys/fs/cgroup/system.slice/quorate.service/cpu.max", "max 100000\n");
  EXPECT_FALSE(has_cpu_quota(root_.get_path()));
  write_file("sys/fs/cgroup/system.slice/cpu.max", "250000 100000\n");
  EXPECT_TRUE(has_cpu_quota(root_.get_path()));
}

TEST_F(CpuQuotaTest, FindsAQuotaOfVersionOne) {
  write_file("proc/self/cgroup", "3:memory:/container\n2:cpu,cpuacct:/container\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_FALSE(has_cpu_quota(root_.get_path()));
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000\n");
  EXPECT_TRUE(has_cpu_quota(root_.get_path()));
}

}  // namespace
}  // namespace quorate
