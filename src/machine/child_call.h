// For a system call whose wait no signal might end. A process ends only with its last thread, so a
// child makes the call, and the thread that waits for the child can be killed.
#pragma once

#include <functional>

namespace atsfs {

// Gives this thread descriptors of its own, all closed but `kept`, so that its children inherit no
// lock, socket or pipe. It takes no more signals, since a handler would miss its pipe here. False
// if it still shares the process's descriptors.
bool isolate_this_thread(int kept = -1);

// The child shares our memory, so `call` must not allocate, lock or throw. If there can be no
// child, this thread makes the call.
void call_in_a_child(const std::function<void()>& call);

}  // namespace atsfs
