#pragma once

#include <functional>

namespace quorate::storage {

// Calls `observer`, unless it is null, with true now and with false at the end of the scope.
class DiskWait {
 public:
  explicit DiskWait(const std::function<void(bool)>& observer) : observer_(observer) {
    if (observer_) observer_(true);
  }
  DiskWait(const DiskWait&) = delete;
  ~DiskWait() {
    if (observer_) observer_(false);
  }

 private:
  const std::function<void(bool)>& observer_;
};

}  // namespace quorate::storage
