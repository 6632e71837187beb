#include "store/supervisor/etcd_database.h"

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <stdexcept>
#include <vector>

#include "store/client/etcd.pb.h"

namespace privacy_relay::store_supervisor {
namespace {

constexpr std::uint32_t kMagic = 0xed0cdaed;
constexpr std::uint16_t kBranchFlag = 1;
constexpr std::uint16_t kLeafFlag = 2;

struct PageHeader {
  std::uint64_t page_id;
  std::uint16_t flags;
  std::uint16_t element_count;
  std::uint32_t overflow_page_count;
};
struct BucketHeader {
  std::uint64_t root_page_id;  // 0 if the bucket's only page follows this header.
  std::uint64_t sequence;
};
struct MetaPage {
  PageHeader header;
  std::uint32_t magic, version, page_bytes, flags;
  BucketHeader root;
  std::uint64_t freelist_page_id, page_count, transaction_id;
};
// `key_offset` is relative to the element.
struct BranchElement {
  std::uint32_t key_offset, key_bytes;
  std::uint64_t page_id;
};
struct LeafElement {
  std::uint32_t flags, key_offset, key_bytes, value_bytes;
};

template <typename Value>
Value decode_value(std::string_view bytes, std::size_t offset = 0) {
  Value value{};
  if (bytes.substr(offset).size() < sizeof(value)) {
    throw std::out_of_range("a structure exceeds its page");
  }
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

// Methods throw std::logic_error for a damaged file.
class PageReader {
 public:
  using ElementHandler = std::function<void(std::string_view key, std::string_view value)>;

  explicit PageReader(std::istream& file)
      : file_(file), unread_bytes_(std::max<std::streamoff>(file.seekg(0, std::ios::end).tellg(), 0)) {
    const auto first = decode_value<MetaPage>(read_bytes(0, sizeof(MetaPage)));
    const auto second = decode_value<MetaPage>(read_bytes(first.page_bytes, sizeof(MetaPage)));
    if (first.magic != kMagic || second.magic != kMagic) {
      throw std::invalid_argument("a meta page is missing");
    }
    meta_ = first.transaction_id > second.transaction_id ? first : second;
  }

  // Visits the elements of the top-level bucket `name`, in the order of their keys.
  void read_bucket(std::string_view name, const ElementHandler& on_element) {
    read_tree(read_page(meta_.root.root_page_id), [&](std::string_view key, std::string_view value) {
      if (key == name) {
        const std::uint64_t page_id = decode_value<BucketHeader>(value).root_page_id;
        read_tree(page_id == 0 ? std::string(value.substr(sizeof(BucketHeader))) : read_page(page_id),
                  on_element);
      }
    });
  }

 private:
  // An intact tree has each page once, so the file's size also bounds the work for a cycle.
  std::string read_bytes(std::uint64_t offset, std::uint64_t byte_count) {
    if (byte_count > unread_bytes_) {
      throw std::out_of_range("the tree is larger than the file");
    }
    unread_bytes_ -= byte_count;
    std::string bytes(byte_count, '\0');
    if (!file_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes))) {
      throw std::out_of_range("a page is unreadable");
    }
    return bytes;
  }

  std::string read_page(std::uint64_t page_id) {
    const std::uint64_t page_bytes = meta_.page_bytes;
    const std::string page = read_bytes(page_id * page_bytes, page_bytes);
    return page + read_bytes((page_id + 1) * page_bytes,
                             decode_value<PageHeader>(page).overflow_page_count * page_bytes);
  }

  void read_tree(std::string page, const ElementHandler& on_element) {
    for (std::vector<std::uint64_t> page_ids;; page_ids.pop_back()) {
      const auto header = decode_value<PageHeader>(page);
      if (header.flags != kBranchFlag && header.flags != kLeafFlag) {
        throw std::invalid_argument("a page is neither a branch nor a leaf");
      }
      const std::string_view elements = std::string_view(page).substr(sizeof(PageHeader));
      for (std::size_t index = 0; index < header.element_count; ++index) {
        if (header.flags == kBranchFlag) {
          const std::size_t offset = (header.element_count - 1 - index) * sizeof(BranchElement);
          page_ids.push_back(decode_value<BranchElement>(elements, offset).page_id);
        } else {
          const auto leaf = decode_value<LeafElement>(elements, index * sizeof(LeafElement));
          const std::string_view bytes = elements.substr(index * sizeof(LeafElement) + leaf.key_offset);
          on_element(bytes.substr(0, leaf.key_bytes), bytes.substr(leaf.key_bytes, leaf.value_bytes));
        }
      }
      if (page_ids.empty()) {
        return;
      }
      page = read_page(page_ids.back());
    }
  }

  std::istream& file_;
  std::uint64_t unread_bytes_;
  MetaPage meta_{};
};

std::uint64_t hash_value(const std::string& value) {
  return XXH3_64bits(value.data(), value.size());
}

}  // namespace

bool DatabaseSummary::contradicts_entry(const store::StoreEntry& entry) const {
  const auto known = entries.find(entry.key);
  return entry.modification_revision <= revision &&
         (known == entries.end() ||
          known->second != Entry{entry.modification_revision, hash_value(entry.value)});
}

std::optional<DatabaseSummary> read_database_summary(std::istream& file) {
  DatabaseSummary summary;
  try {
    // The bucket is ordered by revision. A deletion has only the key.
    PageReader(file).read_bucket("key", [&summary](std::string_view /*revision*/, std::string_view value) {
      etcd::KeyValue entry;
      if (!entry.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
        throw std::invalid_argument("a value is no KeyValue");
      }
      summary.entries[entry.key()] = {entry.mod_revision(), hash_value(entry.value())};
      summary.revision = std::max(summary.revision, entry.mod_revision());
    });
  } catch (const std::logic_error&) {
    return std::nullopt;
  }
  return summary;
}

}  // namespace privacy_relay::store_supervisor
