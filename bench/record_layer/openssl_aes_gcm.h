#pragma once

#include "aes_gcm.h"

namespace privacy_relay {

[[nodiscard]] std::unique_ptr<AesGcm> create_openssl_aes_gcm(const AesGcm::Key& key);

}  // namespace privacy_relay
