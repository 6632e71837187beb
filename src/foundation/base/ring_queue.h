#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

namespace privacy_relay {

// A first-in, first-out queue with indexed access. Unlike std::deque, it allocates only when it grows.
template <typename Element>
class RingQueue {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] Element& operator[](std::size_t index) { return elements_[get_position(index)]; }
  [[nodiscard]] const Element& operator[](std::size_t index) const { return elements_[get_position(index)]; }

  // Invalidates references to elements.
  void push_back(Element element) {
    if (size_ == elements_.size()) {
      grow();
    }
    (*this)[size_++] = std::move(element);
  }

  // Requires !empty().
  void pop_front() {
    (*this)[0] = Element{};
    head_ = get_position(1);
    --size_;
  }

 private:
  [[nodiscard]] std::size_t get_position(std::size_t index) const {
    return (head_ + index) & (elements_.size() - 1);
  }

  void grow() {
    std::vector<Element> larger(std::max<std::size_t>(8, 2 * size_));
    for (std::size_t index = 0; index < size_; ++index) {
      larger[index] = std::move((*this)[index]);
    }
    elements_ = std::move(larger);
    head_ = 0;
  }

  std::vector<Element> elements_;  // The size is 0 or a power of two.
  std::size_t head_ = 0;
  std::size_t size_ = 0;
};

}  // namespace privacy_relay
