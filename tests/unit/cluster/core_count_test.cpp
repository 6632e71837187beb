#include "foundation/process/core_count.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace privacy_relay {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& text) const {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text << '\n';
  }

  // The hierarchy is mounted at "groups".
  void write_process_files(const std::string& group, const std::string& mount_root,
                           const std::string& type) const {
    write_file("cgroup", "3:cpuset:/other\n" + group);
    write_file("mountinfo", "22 1 8:1 / / rw - ext4 /dev/root rw\n30 22 0:26 " + mount_root + " " +
                                (root / "groups").string() + " rw shared:4 - " + type);
  }

  TemporaryDirectory directory;
  std::filesystem::path root = directory.get_path();
};

TEST_F(CpuQuotaTest, TakesTheLowestQuotaOfAVersion2GroupAndItsAncestors) {
  write_process_files("0::/pod/container", "/", "cgroup2 cgroup2 rw");
  write_file("groups/pod/container/cpu.max", "max 100000");
  EXPECT_EQ(read_cpu_quota(root), std::nullopt);
  write_file("groups/pod/cpu.max", "250000 100000");
  EXPECT_EQ(read_cpu_quota(root), 2.5);
  write_file("groups/pod/container/cpu.max", "25000 50000");
  EXPECT_EQ(read_cpu_quota(root), 0.5);
}

TEST_F(CpuQuotaTest, ReadsTheRootOfACgroupNamespace) {
  write_process_files("0::/", "/", "cgroup2 cgroup2 rw");
  write_file("groups/cpu.max", "200000 100000");
  EXPECT_EQ(read_cpu_quota(root), 2);
}

TEST_F(CpuQuotaTest, ReadsAVersion1GroupThatIsMountedAsTheRoot) {
  write_process_files("2:cpu,cpuacct:/docker/1f", "/docker/1f", "cgroup cgroup rw,cpu,cpuacct");
  write_file("groups/cpu.cfs_period_us", "100000");
  write_file("groups/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(read_cpu_quota(root), std::nullopt);
  write_file("groups/cpu.cfs_quota_us", "300000");
  EXPECT_EQ(read_cpu_quota(root), 3);
}

}  // namespace
}  // namespace privacy_relay
