#include "foundation/base/buffer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace privacy_relay {
namespace {

TEST(Buffer, SliceOutlivesItsSource) {
  const Buffer slice = Buffer::copy_from(to_bytes("header|payload")).slice(7);
  const Buffer other = Buffer::copy_from(to_bytes("xxxxxxxxxxxxxx"));
  EXPECT_EQ(to_string_view(slice.view()), "payload");
}

TEST(Buffer, ReusesReleasedBlock) {
  const std::uint8_t* first_address = Buffer::allocate(12'500).data();
  EXPECT_EQ(Buffer::allocate(12'400).data(), first_address);
}

TEST(Buffer, LiveBlocksDoNotOverlap) {
  std::vector<Buffer> buffers;
  for (std::size_t size = 1; size < 3000; ++size) {
    buffers.push_back(Buffer::allocate(size));
    std::fill_n(buffers.back().mutable_view().begin(), size, static_cast<std::uint8_t>(size));
  }
  for (const Buffer& buffer : buffers) {
    const ByteView bytes = buffer.view();
    ASSERT_EQ(std::count(bytes.begin(), bytes.end(), static_cast<std::uint8_t>(bytes.size())), bytes.size());
  }
}

}  // namespace
}  // namespace privacy_relay
