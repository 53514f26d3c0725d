// A shared mutex whose exclusive side cannot starve. With std::shared_mutex, a PREEMPT AND ABORT
// would wait for a moment at which no session is doing I/O.
#pragma once

#include <pthread.h>

#include "base/assert.h"

namespace atsfs::san {

class ArrayLock {
 public:
  ArrayLock() = default;
  ArrayLock(const ArrayLock&) = delete;
  ~ArrayLock() { pthread_rwlock_destroy(&lock_); }

  // These fail if a callback has called back into the Array.
  void lock() { ATSFS_ASSERT(pthread_rwlock_wrlock(&lock_) == 0); }
  void lock_shared() { ATSFS_ASSERT(pthread_rwlock_rdlock(&lock_) == 0); }
  void unlock() { pthread_rwlock_unlock(&lock_); }
  void unlock_shared() { unlock(); }

 private:
  pthread_rwlock_t lock_ = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
};

}  // namespace atsfs::san
