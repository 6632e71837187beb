#pragma once

#include <memory>
#include <utility>

#include "store/client/store.h"

namespace privacy_relay::registry {

// Like Store::execute(), but the result is discarded if `lifetime` has been destroyed.
template <typename Callback>
void execute_guarded(store::Store& store, const std::shared_ptr<bool>& lifetime,
                     store::StoreTransaction transaction, Callback on_result) {
  store.execute(std::move(transaction), [weak_lifetime = std::weak_ptr(lifetime),
                                         on_result = std::move(on_result)](const store::StoreResult& result) {
    if (!weak_lifetime.expired()) {
      on_result(result);
    }
  });
}

}  // namespace privacy_relay::registry
