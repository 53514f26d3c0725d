// CHAP with MD5 (RFC 1994), as the target: it challenges, and may be challenged in turn.
#pragma once

#include "san/iscsi/keys.h"

namespace atsfs::san {

struct Credentials {
  std::string user, secret;
};

class Chap {
 public:
  enum class Progress { continuing, passed, failed };

  // Takes the keys of one login request, and appends to its answer.
  Progress step(const Keys& keys, const Credentials& initiator,
                const std::optional<Credentials>& target, Bytes& answer);

 private:
  Progress challenge(const Keys& keys, Bytes& answer);
  Progress prove_ourselves(const Keys& keys, const std::optional<Credentials>& target,
                           Bytes& answer) const;

  uint8_t identifier_ = 0;
  Bytes challenge_;
};

}  // namespace atsfs::san
