// For a system call whose wait no signal might end. A process ends only with its last thread, so a
// child makes the call, and the thread that waits for the child can be killed.
#pragma once

#include <functional>
#include <span>

#include "base/file_descriptor.h"
#include "base/runtime.h"
#include "base/task.h"

namespace atsfs {

// Gives this thread descriptors of its own, all closed but `kept`, so that its children inherit no
// lock, socket or pipe. It takes no more signals, since a handler would miss its pipe here. False
// if it still shares the process's descriptors.
bool isolate_this_thread(int kept = -1);

// The child shares our memory, so `call` must not allocate, lock or throw. If there can be no
// child, this thread makes the call.
// Returns what `call` does, which must be below 256.
int call_in_a_child(const std::function<int()>& call);
// The same from a thread of its own, for a caller that must not block. ETIMEDOUT if it takes too
// long, and then the child goes on by itself.
Task<int> ask_a_child(Runtime& runtime, Duration patience, std::function<int()> call);
// One that runs beside this thread, and shares even its errno, so it may make only bare system
// calls. It takes no signals, and its end sends none. Negative if there can be no child.
pid_t start_child_in_our_memory(int (*run)(void*), std::span<char> stack, void* argument);
// On an isolated thread or in its child: a copy of one of the daemon's descriptors.
FileDescriptor borrow_descriptor(int number);

}  // namespace atsfs
